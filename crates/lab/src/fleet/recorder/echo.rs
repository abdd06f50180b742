//! Round trips to the other machines, by UDP, taken in turn.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::fleet::record::Echo;

const INTERVAL: Duration = Duration::from_millis(200);
const QUESTION: u8 = 0;
const ANSWER: u8 = 1;

pub struct Echoes(Arc<Mutex<Vec<Echo>>>);

impl Echoes {
    /// A packet is its kind, and the microsecond at which the question was sent.
    pub fn start(here: SocketAddr, others: Vec<SocketAddr>) -> Result<Echoes> {
        let socket = UdpSocket::bind(here).with_context(|| format!("can't listen on {here}"))?;
        let (asker, began, answers) = (socket.try_clone()?, Instant::now(), Arc::<Mutex<Vec<Echo>>>::default());
        let now = move || began.elapsed().as_micros() as u64;
        let first = others.partition_point(|other| *other < here);
        std::thread::spawn(move || {
            for other in others.iter().cycle().skip(first) {
                _ = asker.send_to(&[&[QUESTION][..], &now().to_le_bytes()].concat(), other);
                std::thread::sleep(INTERVAL);
            }
        });
        let echoes = Echoes(answers.clone());
        std::thread::spawn(move || {
            let mut packet = [0; 9];
            while let Ok((_, from)) = socket.recv_from(&mut packet) {
                let [kind, sent @ ..] = &mut packet;
                if std::mem::replace(kind, ANSWER) == QUESTION {
                    _ = socket.send_to(&packet, from);
                } else {
                    let micros = now().saturating_sub(u64::from_le_bytes(*sent));
                    answers.lock().expect("not poisoned").push(Echo(from.ip(), micros));
                }
            }
        });
        Ok(echoes)
    }

    /// Those that have come back since the last call.
    pub fn take(&self) -> Vec<Echo> {
        std::mem::take(&mut self.0.lock().expect("not poisoned"))
    }
}
