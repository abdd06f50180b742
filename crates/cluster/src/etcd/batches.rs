//! Sends the requests that come together as one transaction.
//!
//! etcd spends far more on a request than on a key, and renews leases on the same cores. So a process has one read and one
//! change of single keys under way at a time, however many disks it works on. What comes meanwhile goes with the next.

use super::EtcdError;
use etcd_client::{Compare, KeyValue, TxnOp};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// A batch that takes longer has met more than one silent member, and the next need not wait for it to give up.
const WAIT_FOR_TURN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Batches {
    pub reads: Arc<Queue<String, Option<KeyValue>>>,
    pub changes: Arc<Queue<Change, Option<i64>>>,
}

/// A conditional change that concerns one disk alone. Its conditions are judged before its whole batch, so no change with
/// another key may write what they test.
#[derive(Clone)]
pub(super) struct Change {
    pub key: String,
    pub when: Vec<Compare>,
    pub then: Vec<TxnOp>,
}

type Asker<A> = oneshot::Sender<Result<A, EtcdError>>;

pub(super) struct Queue<R, A> {
    /// By order of arrival.
    waiting: Mutex<BTreeMap<u64, (R, Asker<A>)>>,
    arrivals: AtomicU64,
    turn: Semaphore,
}

impl<R, A> Default for Queue<R, A> {
    fn default() -> Queue<R, A> {
        Queue { waiting: Mutex::default(), arrivals: AtomicU64::new(0), turn: Semaphore::new(1) }
    }
}

impl<R: Send + 'static, A: Send + 'static> Queue<R, A> {
    /// `send` answers a batch in order. It runs in a task of its own, so an asker that gives up holds up no other.
    pub async fn ask<F: Future<Output = Result<Vec<A>, EtcdError>> + Send>(
        self: &Arc<Self>,
        request: R,
        fits: fn(&[R], &R) -> bool,
        send: impl FnOnce(Vec<R>) -> F + Send + 'static,
    ) -> Result<A, EtcdError> {
        let (queue, (asker, answer)) = (self.clone(), oneshot::channel());
        let number = self.arrivals.fetch_add(1, Ordering::Relaxed);
        self.waiting.lock().expect("nothing panics under this lock").insert(number, (request, asker));
        tokio::spawn(async move {
            let _turn = timeout(WAIT_FOR_TURN, queue.turn.acquire()).await;
            let Some((batch, mut askers)) = queue.take_batch(number, fits) else { return };
            let answers = tokio::select! {
                answers = Box::pin(send(batch)) => answers,
                _ = futures::future::join_all(askers.iter_mut().map(Asker::closed)) => return,
            };
            match answers {
                Ok(answers) => askers.into_iter().zip(answers).for_each(|(asker, it)| _ = asker.send(Ok(it))),
                Err(error) => askers.into_iter().for_each(|asker| _ = asker.send(Err(error.clone()))),
            }
        });
        answer.await.unwrap_or_else(|_| Err(EtcdError::Unreachable("this process is ending".into())))
    }

    /// None if that request has gone with an earlier batch, or its asker has given up.
    fn take_batch(&self, first: u64, fits: fn(&[R], &R) -> bool) -> Option<(Vec<R>, Vec<Asker<A>>)> {
        let mut waiting = self.waiting.lock().expect("nothing panics under this lock");
        let (request, asker) = waiting.remove(&first).filter(|(_, asker)| !asker.is_closed())?;
        let (mut batch, mut askers) = (vec![request], vec![asker]);
        while let Some(next) = waiting.first_entry().filter(|next| fits(&batch, &next.get().0)) {
            let (request, asker) = next.remove();
            if !asker.is_closed() {
                batch.push(request);
                askers.push(asker);
            }
        }
        Some((batch, askers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    /// Each batch takes this long, and doubles its numbers.
    async fn ask(queue: &Arc<Queue<u32, u32>>, sent: &Arc<Mutex<Vec<usize>>>, number: u32, takes: Duration) -> u32 {
        let sent = sent.clone();
        let send = move |batch: Vec<u32>| async move {
            sent.lock().unwrap().push(batch.len());
            sleep(takes).await;
            Ok(batch.iter().map(|it| 2 * it).collect())
        };
        queue.ask(number, |batch, _| batch.len() < 100, send).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_come_together_share_batches_and_each_gets_its_own_answer() {
        let (queue, sent, began) = (Arc::default(), Arc::default(), Instant::now());
        let answers = join_all((0..250).map(|number| ask(&queue, &sent, number, Duration::from_millis(10)))).await;
        assert_eq!(answers, Vec::from_iter((0..500).step_by(2)));
        assert_eq!((&sent.lock().unwrap()[..], began.elapsed().as_millis()), (&[100, 100, 50][..], 30));
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_that_hangs_holds_the_next_up_only_for_a_moment_and_one_that_is_given_up_not_at_all() {
        for (patience, wait) in [(10 * WAIT_FOR_TURN, WAIT_FOR_TURN), (WAIT_FOR_TURN / 2, WAIT_FOR_TURN / 4)] {
            let (queue, sent) = (Arc::default(), Arc::default());
            let next = async {
                sleep(WAIT_FOR_TURN / 4).await;
                let began = Instant::now();
                (ask(&queue, &sent, 2, Duration::ZERO).await, began.elapsed())
            };
            let (_, next) = tokio::join!(timeout(patience, ask(&queue, &sent, 1, 100 * WAIT_FOR_TURN)), next);
            assert_eq!(next, (4, wait));
        }
    }
}
