//! One client's connection. A request takes effect at the end of its time, also if the client has gone by then, as a
//! write that was held up on its way to a real array does.

use super::MountFault;
use super::budget::Work;
use super::control::{self, Instruction};
use super::folders;
use super::layer::Base;
use super::state::Array;
use super::volume::Volume;
use super::volumes::Shared;
use crate::content::pieces;
use blockpool_array::Error;
use blockpool_array::command::{self, Answer, FENCED, Reply};
use blockpool_block::SessionId;
use blockpool_nbd::{Command, Errno, ExportInfo, Exports, Handshake, Negotiated, Outcome, Request, Tls};
use futures::FutureExt;
use std::io;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Mutex, Semaphore};

/// Beyond this many ops in flight, 256 MiB at most, a connection's requests wait in its socket.
const MAX_OPS_IN_FLIGHT: usize = 4096;

/// What a client has settled during negotiation.
struct Visitor {
    array: Arc<Array>,
    session: Option<SessionId>,
    metered: bool,
}

enum Export {
    Volume(Arc<Shared>),
    Folders,
}

struct Connection {
    visitor: Visitor,
    negotiated: Negotiated<Arc<Shared>>,
    writer: Mutex<OwnedWriteHalf>,
}

pub(super) async fn serve(mut stream: TcpStream, array: Arc<Array>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut visitor = Visitor { array, session: None, metered: true };
    let outcome = Handshake::greet(&mut stream).await?.negotiate(&mut stream, &mut visitor, Tls::Off).await?;
    let Outcome::Transmit(Negotiated { export, info, style, contexts }) = outcome else { return Ok(()) };
    let negotiated = match export {
        Export::Volume(export) => Negotiated { export, info, style, contexts },
        Export::Folders => return folders::serve(stream, visitor.array, visitor.metered, MAX_OPS_IN_FLIGHT).await,
    };
    let (reader, writer) = stream.into_split();
    let connection = Arc::new(Connection { visitor, negotiated, writer: Mutex::new(writer) });
    tokio::select! {
        result = connection.receive(BufReader::new(reader)) => result,
        _ = connection.negotiated.export.deleted.wait() => Ok(()),
    }
}

impl Exports for Visitor {
    type Export = Export;

    async fn list(&mut self) -> Result<Vec<String>, String> {
        Ok([self.array.volumes.names(), self.array.volumes.manifest_names()].concat())
    }

    async fn open(&mut self, name: &str) -> Result<(ExportInfo, Export), String> {
        let info = |size_bytes| ExportInfo { size_bytes, read_only: false, multi_conn: true };
        if name == command::FOLDERS_EXPORT {
            return Ok((info(0), Export::Folders));
        }
        let volume = self.array.volumes.get(name).map_err(|error| error.to_string())?;
        Ok((info(volume.size_bytes()), Export::Volume(volume)))
    }

    async fn extension(&mut self, code: u32, data: &[u8]) -> Option<Result<Vec<u8>, String>> {
        let answer = match code {
            command::OPTION => match postcard::from_bytes(data) {
                Ok(command) => postcard::to_stdvec(&self.answer(command).await),
                Err(error) => Err(error),
            },
            control::OPTION => postcard::from_bytes(data).and_then(|instruction| {
                self.metered &= !matches!(instruction, Instruction::Unmetered);
                self.array.obey(instruction)
            }),
            _ => return None,
        };
        Some(answer.map_err(|error| error.to_string()))
    }
}

impl Visitor {
    /// Sessions queue like any request. Managing volumes is free.
    async fn answer(&mut self, command: command::Command) -> Answer {
        use command::Command::{
            AddManifest, Adopt, Clone, Create, Delete, Fence, Grow, Join, ListNotices, NextData, OpenSession,
            PostNotice, PrepareManifest, ReadManifest, ReadMarker, Release, RemoveManifest, RemoveNotice, WriteMarker,
        };
        let Array { volumes, notices, sessions, budget, meter, .. } = &*self.array;
        if matches!(command, OpenSession | Fence(_)) {
            budget.spend(Work::OTHER).await;
            meter.count(Work::OTHER);
        }
        match command {
            OpenSession => return Ok(Reply::Session(sessions.open())),
            Join(session) => self.session = Some(session),
            Fence(session) => sessions.fence(session),
            ReadMarker => return volumes.read_marker().map(Reply::Marker),
            WriteMarker { content, old } => volumes.write_marker(&content, old)?,
            PostNotice { folder, name } => notices.post(&folder, &name)?,
            RemoveNotice { folder, name } => notices.remove(&folder, &name)?,
            ListNotices { folder, after } => return notices.page(&folder, &after).map(Reply::Notices),
            Create(volume) => volumes.create(&volume.name, Some(volume.id), volume.size_bytes, Base::Zeros)?,
            Grow(volume) => volumes.grow(&command::export_name(volume.id), volume.size_bytes)?,
            Clone { volume, from } => {
                let source = command::export_name(from.id);
                volumes.get(&source).map_err(|_| Error::Gone(from.to_string()))?;
                volumes.clone_volume(&volume.name, Some(volume.id), &source)?;
            }
            Adopt { name, id } => {
                return volumes.adopt(&name, id).map(|(size_bytes, others)| Reply::Adopted { size_bytes, others });
            }
            PrepareManifest(id) => volumes.prepare_manifest(id),
            AddManifest { name, content } => return volumes.add_manifest(name, content).map(Reply::Added),
            ReadManifest(name) => return Ok(Reply::Manifest(volumes.read_manifest(name))),
            RemoveManifest(name) => volumes.remove_manifest(name)?,
            Delete(id) => volumes.delete(id)?,
            Release(id) => volumes.release(id)?,
            NextData { volume, offset } => {
                let data = volumes.get(&command::export_name(volume))?.view(|volume| Ok(volume.next_data(offset)));
                return data.map(Reply::Data).map_err(super::volumes::failed);
            }
        }
        Ok(Reply::Done)
    }
}

impl Connection {
    async fn receive(self: &Arc<Self>, mut reader: BufReader<OwnedReadHalf>) -> io::Result<()> {
        let room = Arc::new(Semaphore::new(MAX_OPS_IN_FLIGHT));
        loop {
            let mut header = [0; Request::BYTES];
            reader.read_exact(&mut header).await?;
            let request = Request::decode(&header)?;
            if request.command == Command::Disconnect {
                return Ok(());
            }
            if let Err(refusal) = self.negotiated.info.check(&request, self.negotiated.style) {
                tokio::io::copy(&mut (&mut reader).take(request.payload_bytes() as u64), &mut tokio::io::sink())
                    .await?;
                self.send(&self.error(&request, refusal.errno, refusal.message)).await;
                continue;
            }
            let work = Work { command: request.command, length: request.length };
            let permit = room.clone().acquire_many_owned(work.ops()).await.expect("it is never closed");
            let mut payload = vec![0; request.payload_bytes()];
            reader.read_exact(&mut payload).await?;

            let turn = self.visitor.metered.then(|| self.visitor.array.budget.spend(work));
            let connection = self.clone();
            tokio::spawn(async move {
                let fault = match turn {
                    Some(turn) => turn.then(|()| connection.meet_faults(&request, work)).await,
                    None => None,
                };
                connection.send(&fault.unwrap_or_else(|| connection.execute(&request, work, &payload))).await;
                drop(permit);
            });
        }
    }

    /// Gives the reply, if a fault decides it.
    async fn meet_faults(&self, request: &Request, work: Work) -> Option<Vec<u8>> {
        let (array, export) = (&self.visitor.array, &self.negotiated.export);
        array.wait_while_hung(&export.path, work.aspect()).await;
        if array.has_fault(MountFault::Fail, &export.path, work.aspect()) {
            return Some(self.error(request, Errno::IO, "Input/output error"));
        }
        let needs_space = |volume: &Volume| {
            let written = volume.written();
            Ok(pieces(request.offset, request.payload_bytes()).any(|(block, ..)| !written.contains(block)))
        };
        let is_full = array.has_fault(MountFault::Full, &export.path, work.aspect());
        let is_refused = is_full && export.view(needs_space).unwrap_or(false);
        is_refused.then(|| self.error(request, Errno::NO_SPACE, "No space left on device"))
    }

    /// Gives the reply.
    fn execute(&self, request: &Request, work: Work, payload: &[u8]) -> Vec<u8> {
        let Negotiated { export, style, .. } = &self.negotiated;
        let Visitor { array, session, metered } = &self.visitor;
        let (mut reply, mut image_blocks) = (Vec::new(), Vec::new());
        let result = if request.command == Command::Read {
            style.data_header(request, &mut reply);
            let start = reply.len();
            reply.resize(start + request.length as usize, 0);
            let from_image = |image, block| image_blocks.push((image, block));
            Some(export.view(|volume| volume.read(request.offset, &mut reply[start..], from_image)))
        } else {
            style.done(request.cookie, &mut reply);
            array.sessions.unless_fenced(*session, || export.change(|volume| change(volume, request, payload)))
        };
        if *metered {
            array.meter.count(work);
            array.meter.count_image_blocks(&image_blocks);
        }
        match result {
            Some(Ok(())) => reply,
            Some(Err(error)) => self.error(request, Errno::IO, &error.to_string()),
            None => self.error(request, FENCED, "the session has been fenced"),
        }
    }

    fn error(&self, request: &Request, errno: Errno, message: &str) -> Vec<u8> {
        let mut reply = Vec::new();
        self.negotiated.style.error(request.cookie, errno, message, &mut reply);
        reply
    }

    /// If the client has gone, the reading side notices.
    async fn send(&self, reply: &[u8]) {
        _ = self.writer.lock().await.write_all(reply).await;
    }
}

fn change(volume: &mut Volume, request: &Request, payload: &[u8]) -> io::Result<()> {
    match request.command {
        Command::Write => volume.write(request.offset, payload)?,
        Command::Trim | Command::WriteZeroes => volume.zero(request.offset, request.length.into())?,
        _ => {}
    }
    if request.command == Command::Flush || request.flags & Request::FUA != 0 { volume.flush() } else { Ok(()) }
}
