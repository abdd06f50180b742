//! A connection to the stand-in array that carries many operations on folders at once.

use super::command::{FolderAnswer, FolderCall, folder_frames};
use super::connections::{Connections, SWEEP_EVERY};
use crate::Error;
use blockpool_block::{FolderOp, FolderResult};
use blockpool_nbd::Stream;
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use tokio::sync::{mpsc, oneshot};

/// Dropping the last clone ends the connection.
#[derive(Clone)]
pub(super) struct FolderLink(mpsc::UnboundedSender<(FolderOp, oneshot::Sender<FolderResult>)>);

impl FolderLink {
    pub fn start(stream: Box<dyn Stream>, connections: Arc<Connections>) -> FolderLink {
        let (link, mut calls) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let (mut outgoing, mut incoming) = folder_frames(stream);
            let waiting: Mutex<HashMap<u64, oneshot::Sender<FolderResult>>> = Mutex::default();
            let waiting = || waiting.lock().expect("not poisoned");
            let send = async {
                for id in 0.. {
                    let Some((op, answer)) = calls.recv().await else { break };
                    waiting().insert(id, answer);
                    let frame = postcard::to_stdvec(&FolderCall { id, op }).expect("a call can be encoded");
                    outgoing.send(Bytes::from(frame)).await?;
                }
                io::Result::Ok(())
            };
            let receive = async {
                while let Some(frame) = incoming.try_next().await? {
                    let FolderAnswer { id, result } = postcard::from_bytes(&frame).map_err(io::Error::other)?;
                    waiting()
                        .remove(&id)
                        .into_iter()
                        .zip([result])
                        .for_each(|(answer, result)| _ = answer.send(result));
                }
                io::Result::Ok(())
            };
            // As for volumes, only a fresh connection tells a cut cable from a stopped array.
            let watch = async {
                loop {
                    tokio::time::sleep(SWEEP_EVERY).await;
                    if !{ waiting().is_empty() } {
                        connections.connect().await.map_err(io::Error::other)?;
                    }
                }
            };
            let ending = tokio::select! { it = send => it, it = receive => it, it = watch => it };
            _ = ending.inspect_err(|error| tracing::warn!(%error, "a connection to the array has ended"));
        });
        FolderLink(link)
    }

    pub fn is_lost(&self) -> bool {
        self.0.is_closed()
    }

    pub async fn call(&self, op: FolderOp) -> Result<FolderResult, Error> {
        let (answer, answered) = oneshot::channel();
        _ = self.0.send((op, answer));
        answered.await.map_err(|_| Error::Unreachable("the connection has ended".into()))
    }
}
