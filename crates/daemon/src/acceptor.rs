//! Accepts connections from callers who have proved nothing yet, and bounds their number and their time (R30).

use blockpool_cluster::tls::Knock;
use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// For each listener.
pub const MAX_EXCHANGES: usize = 512;
/// When all places are taken, a newcomer waits until the oldest exchange has had this long. An honest crowd has moved
/// on by then. Otherwise there is a flood, and newcomers stop waiting: the kernel's backlog would fill, and drop callers.
const TIME_WHEN_FULL: Duration = Duration::from_millis(500);
/// A Unix socket's backlog makes callers wait, and drops none. So there it takes this long to be taken for a flood,
/// which a VM on a machine that is short of CPU doesn't need. QEMU doesn't start if it is hung up on.
const TIME_BEFORE_LOCAL_FLOOD: Duration = Duration::from_secs(5);
/// A flood is over once nobody has had to give way for this long.
const FLOOD_ENDS_AFTER: Duration = Duration::from_secs(1);
/// A machine with more places than this gives way before any other.
const PLACES_PER_MACHINE: usize = MAX_EXCHANGES / 8;
/// How many machines are remembered for having completed an exchange. Later ones stay strangers.
const MAX_KNOWN_MACHINES: usize = 1 << 16;
/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// More than the TLS hello of a host or an operator.
const FIRST_BYTES: usize = 512;

/// Where a caller is.
pub trait Address: std::fmt::Debug + Send + 'static {
    fn machine(&self) -> Option<IpAddr>;
}

impl Address for SocketAddr {
    fn machine(&self) -> Option<IpAddr> {
        Some(self.ip())
    }
}

impl Address for tokio::net::unix::SocketAddr {
    fn machine(&self) -> Option<IpAddr> {
        None
    }
}

/// What a caller has sent so far. Its exchange tells the acceptor.
#[derive(Clone, Default)]
pub struct Heard(Arc<Dialogue>);

#[derive(Default)]
struct Dialogue {
    said: Mutex<Said>,
    lookup: Mutex<Lookup>,
    /// What it has taken to find exports. A listing asks for each one in a single exchange.
    hosts_time: Mutex<Duration>,
}

/// The first export that a caller names. The time that the host takes to find it is not held against the caller.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Lookup {
    #[default]
    NotAsked,
    UnderWay,
    Ended(Instant),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Said {
    #[default]
    Nothing,
    Something,
    Knock,
}

impl Heard {
    pub fn note(&self) {
        *self.said() = Said::Something;
    }

    /// For a protocol in which the caller speaks first, and in which honest callers may knock.
    pub async fn await_first_bytes(&self, socket: &TcpStream, knock: Option<Knock>) -> io::Result<()> {
        let mut first = [0; FIRST_BYTES];
        let length = socket.peek(&mut first).await?;
        let has_knocked = knock.is_some_and(|knock| first[..length].windows(knock.len()).any(|it| it == knock));
        *self.said() = if has_knocked { Said::Knock } else { Said::Something };
        Ok(())
    }

    pub async fn while_looking_up<T, E>(&self, lookup: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.advance(Lookup::NotAsked, Lookup::UnderWay);
        let began = Instant::now();
        let found = lookup.await.inspect(|_| self.excuse(began.elapsed()));
        self.advance(Lookup::UnderWay, Lookup::Ended(Instant::now()));
        found
    }

    /// The caller has waited for the host for so long.
    pub fn excuse(&self, time: Duration) {
        *self.hosts_time() += time;
    }

    /// Ends once the caller has had so long, not counting the host's own time.
    async fn has_had(&self, time_limit: Duration) {
        let began = Instant::now();
        while Instant::now() < began + time_limit + *self.hosts_time() {
            let deadline = began + time_limit + *self.hosts_time();
            sleep_until(deadline).await;
        }
    }

    fn hosts_time(&self) -> MutexGuard<'_, Duration> {
        self.0.hosts_time.lock().expect("not poisoned")
    }

    fn advance(&self, from: Lookup, to: Lookup) {
        let mut lookup = self.lookup();
        if *lookup == from {
            *lookup = to;
        }
    }

    fn said(&self) -> MutexGuard<'_, Said> {
        self.0.said.lock().expect("not poisoned")
    }

    fn lookup(&self) -> MutexGuard<'_, Lookup> {
        self.0.lookup.lock().expect("not poisoned")
    }
}

struct Running {
    began: Instant,
    machine: Option<IpAddr>,
    heard: Heard,
    task: JoinHandle<()>,
}

impl Running {
    /// None while it is the caller who waits.
    fn keeps_host_waiting_since(&self) -> Option<Instant> {
        match *self.heard.lookup() {
            Lookup::NotAsked => Some(self.began),
            Lookup::UnderWay => None,
            Lookup::Ended(at) => Some(at),
        }
    }
}

/// Waits until a place is free, or else gives the first caller that has kept the host waiting for so long.
async fn first_to_dawdle(running: &VecDeque<Running>, places: &Semaphore, patience: Duration) -> Option<usize> {
    while places.available_permits() == 0 {
        let waits = running.iter().enumerate().filter_map(|(index, it)| Some((it.keeps_host_waiting_since()?, index)));
        let since = match waits.min() {
            Some((since, index)) if since.elapsed() >= patience => return Some(index),
            Some((since, _)) => since,
            None => Instant::now(),
        };
        let _ = timeout_at(since + patience, places.acquire()).await;
    }
    None
}

/// Runs `exchange`, a handshake or a whole request, on each connection for up to `time_limit`.
pub async fn accept_forever<S, A: Address, Accept, Exchange>(
    time_limit: Duration,
    accept: impl Fn() -> Accept,
    exchange: impl Fn(S, Heard) -> Exchange,
) where
    Accept: Future<Output = io::Result<(S, A)>>,
    Exchange: Future<Output = io::Result<()>> + Send + 'static,
{
    let places = Arc::new(Semaphore::new(MAX_EXCHANGES));
    // Oldest first.
    let mut running: VecDeque<Running> = VecDeque::new();
    let known = Arc::new(Mutex::new(HashSet::new()));
    let mut flooded_until = Instant::now();
    loop {
        let accepted = accept().await.inspect_err(|error| tracing::warn!(%error, "can't accept a connection"));
        let Ok((socket, from)) = accepted else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        running.retain(|exchange| !exchange.task.is_finished());
        let (machine, heard) = (from.machine(), Heard::default());
        let is_flooded = Instant::now() < flooded_until;
        let loser = if machine.is_none() {
            first_to_dawdle(&running, &places, if is_flooded { TIME_WHEN_FULL } else { TIME_BEFORE_LOCAL_FLOOD }).await
        } else {
            if let Some(oldest) = running.front().filter(|_| !is_flooded) {
                let _ = timeout_at(oldest.began + TIME_WHEN_FULL, places.acquire()).await;
            }
            (places.available_permits() == 0).then(|| {
                let callers = running.iter().map(|other| (other.machine, *other.heard.said()));
                stranger_who_gives_way(&Vec::from_iter(callers), &known.lock().expect("not poisoned"))
            })
        };
        if let Some(loser) = loser.and_then(|index| running.remove(index)) {
            loser.task.abort();
            flooded_until = Instant::now() + FLOOD_ENDS_AFTER;
        }
        let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
        // Without the box, the task would have room for the exchange several times over.
        let exchange = Box::pin(exchange(socket, heard.clone()));
        let (known, caller) = (known.clone(), heard.clone());
        let task = tokio::spawn(async move {
            let ended = tokio::select! {
                ended = exchange => ended,
                () = caller.has_had(time_limit) => Err(io::ErrorKind::TimedOut.into()),
            };
            match ended {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => tracing::warn!(?from, %error, "refused"),
                Err(error) => tracing::debug!(?from, %error, "a caller failed or left"),
                Ok(()) => {
                    let mut known = known.lock().expect("not poisoned");
                    let has_room = known.len() < MAX_KNOWN_MACHINES;
                    known.extend(machine.filter(|_| has_room));
                }
            }
            drop(place);
        });
        running.push_back(Running { began: Instant::now(), machine, heard, task });
    }
}

/// Spares those who have knocked, and then the `known` machines, which have completed an exchange before. Each holds
/// only while they are fewer than the others, since they may be the flood themselves.
fn stranger_who_gives_way(callers: &[(Option<IpAddr>, Said)], known: &HashSet<IpAddr>) -> usize {
    let mut places = Vec::from_iter(0..callers.len());
    let mut spare = |is_spared: &dyn Fn(usize) -> bool| {
        if 2 * places.iter().filter(|place| is_spared(**place)).count() < places.len() {
            places.retain(|place| !is_spared(*place));
        }
    };
    spare(&|place| callers[place].1 == Said::Knock);
    spare(&|place| callers[place].0.is_some_and(|machine| known.contains(&machine)));
    let strangers = Vec::from_iter(places.iter().map(|place| (callers[*place].0, callers[*place].1 != Said::Nothing)));
    places.get(who_gives_way(&strangers)).copied().unwrap_or(0)
}

/// Takes each caller's machine and whether it has spoken, oldest first. The oldest of those that look like the flood
/// gives way: they are from the busiest machine if one stands out, and silent if most of them are.
fn who_gives_way(callers: &[(Option<IpAddr>, bool)]) -> usize {
    let mut places = HashMap::<_, usize>::new();
    for same in callers.chunk_by(|one, next| one.0 == next.0) {
        *places.entry(same[0].0).or_default() += same.len();
    }
    let busiest = places.into_iter().max_by_key(|(_, count)| *count).filter(|(_, count)| *count > PLACES_PER_MACHINE);
    let suspects =
        || (0..callers.len()).filter(|index| busiest.is_none_or(|(machine, _)| callers[*index].0 == machine));
    let is_silent = |index: &usize| !callers[*index].1;
    let most_are_silent = 2 * suspects().filter(is_silent).count() > suspects().count();
    suspects().find(|index| !most_are_silent || is_silent(index)).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn only_the_time_for_exports_that_exist_is_not_held_against_a_caller() {
        let (heard, lookup) = (Heard::default(), Duration::from_millis(50));
        _ = heard.while_looking_up(sleep(lookup).map(Err::<(), ()>)).await;
        assert_eq!(*heard.hosts_time(), Duration::ZERO);
        _ = heard.while_looking_up(sleep(lookup).map(Ok::<(), ()>)).await;
        let began = Instant::now();
        heard.has_had(Duration::ZERO).await;
        assert!(began.elapsed() >= lookup);
    }

    fn caller(machine: u32, has_spoken: bool) -> (Option<IpAddr>, bool) {
        (Some(IpAddr::V4(machine.into())), has_spoken)
    }

    /// How many of a flood's calls an honest caller, at machine 0, outlasts.
    fn outlasted(has_spoken: bool, stranger: impl Fn(u32) -> (Option<IpAddr>, bool)) -> u32 {
        let mut callers = Vec::from_iter((1..MAX_EXCHANGES as u32).map(&stranger).chain([caller(0, has_spoken)]));
        let mut place = callers.len() - 1;
        for call in 0..2000 {
            let loser = who_gives_way(&callers);
            if loser == place {
                return call;
            }
            place -= usize::from(loser < place);
            callers.remove(loser);
            callers.push(stranger(MAX_EXCHANGES as u32 + call));
        }
        u32::MAX
    }

    #[test]
    fn an_honest_caller_outlasts_any_flood_that_it_differs_from_and_otherwise_all_older_callers() {
        assert_eq!(outlasted(false, |_| caller(9, true)), u32::MAX);
        assert_eq!(outlasted(false, |n| caller(1 + n % 4, false)), u32::MAX);
        assert_eq!(outlasted(true, |_| caller(0, false)), u32::MAX);
        assert_eq!(outlasted(true, |n| caller(n, false)), u32::MAX);
        assert_eq!(outlasted(false, |_| caller(0, true)), 511);
        assert_eq!(outlasted(true, |n| caller(n, true)), 511);
    }
}
