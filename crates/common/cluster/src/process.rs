//! Child processes that do not outlive their parent.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
    sync::{LazyLock, mpsc},
    thread,
};

/// A command prefix from util-linux that spares [`spawn_child`] its `fork`, which takes long in a
/// process with many threads and mappings.
pub const PARENT_DEATH_WRAPPER: [&str; 3] = ["setpriv", "--pdeathsig", "KILL"];

/// Spawns `command` in its own process group. The child gets SIGKILL when this process ends.
pub fn spawn_child(mut command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::SyncSender<io::Result<Child>>);
    // The kernel sends the parent-death signal when the spawning *thread* exits, so that thread must never exit.
    static SPAWNER: LazyLock<mpsc::SyncSender<Request>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::sync_channel::<Request>(0);
        thread::spawn(move || {
            receiver.into_iter().try_for_each(|(mut command, reply)| reply.send(command.spawn()))
        });
        sender
    });
    command.process_group(0);
    if command.get_program() != PARENT_DEATH_WRAPPER[0] {
        set_parent_death_signal(&mut command);
    }
    let (reply, result) = mpsc::sync_channel(1);
    SPAWNER.send((command, reply)).map_err(io::Error::other)?;
    result.recv().map_err(io::Error::other)?
}

#[allow(unsafe_code)]
fn set_parent_death_signal(command: &mut Command) {
    use rustix::process::{Signal, set_parent_process_death_signal};
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
}
