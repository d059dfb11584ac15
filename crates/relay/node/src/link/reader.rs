//! The task that reads one connection to a peer, and resumes its blocked writes.

use std::os::fd::RawFd;
use std::sync::Arc;

use bytes::BytesMut;
use tokio_util::codec::Decoder;
use vireo_link::Link;

use super::channel::LinkCodec;
use super::connection::{Connection, Transport};
use super::error::LinkError;
use super::read_limit::Admission;
use crate::event_loop::{Next, Stage, Task, TaskContext};

pub(super) struct Reader {
    pub connection: Arc<Connection>,
    pub socket: RawFd,
    pub codec: LinkCodec,
    /// The bytes of the frames that have not been handled.
    pub received: BytesMut,
}

impl Task for Reader {
    const STAGE: Stage = Stage::LinkRead;

    fn poll(&mut self, context: &mut TaskContext<'_>) -> Next {
        self.read_frames(context).unwrap_or_else(|error| {
            self.connection.close(error);
            Next::Finish
        })
    }

    fn get_socket(&self) -> Option<RawFd> {
        Some(self.socket)
    }
}

impl Reader {
    fn read_frames(&mut self, context: &mut TaskContext<'_>) -> Result<Next, LinkError> {
        let Connection { leader, peer, id, transport } = &*self.connection;
        if matches!(&*transport.lock(), Transport::Socket { stream, .. } if stream.has_unsent_bytes())
        {
            self.connection.write_frames(&mut BytesMut::new());
        }
        let frames_per_second = leader.relay.config.peers.max_frames_per_second;
        let mut read_limit = peer.read_link(|link, _| Link::get_read_limit(link));
        let (mut read_count, mut has_partial_frame) = (0, false);
        loop {
            match peer.read_limits.admit_frame(
                context.now,
                frames_per_second,
                read_limit,
                context.waker,
            ) {
                Admission::Granted => {}
                Admission::Delayed(deadline) => return Ok(Next::Wait(deadline)),
            }
            if let Some(frame) = self.codec.decode(&mut self.received)? {
                peer.read_limits.count_frame();
                read_limit = self.connection.handle_frame(frame)?;
                has_partial_frame = false;
            } else if !context.reader.is_readable() {
                break;
            } else if read_count == MAX_READS_PER_POLL {
                context.waker.wake_by_ref();
                break;
            } else if let Transport::Socket { stream, .. } = &mut *transport.lock() {
                has_partial_frame |= stream.read(&mut context.reader, &mut self.received)?;
                read_count += 1;
            }
        }
        if has_partial_frame {
            peer.update_link(leader, |link, now| link.handle_partial_frame(now, *id));
        }
        // An idle link does not keep the buffer that its longest frame needed.
        if self.received.is_empty() {
            self.received = BytesMut::new();
        }
        Ok(Next::Wait(None))
    }
}

/// Up to 512 KiB, which is about the deliveries of one batch.
const MAX_READS_PER_POLL: usize = 8;
