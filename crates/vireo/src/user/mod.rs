//! Commands for the user of an account.

mod account;
mod attachment;
mod chat;
mod contact;
mod content;
mod conversation;
mod device;
mod group;
mod invocation;
mod message;
mod outbox;
mod passphrase;
mod report;
mod send;
mod standby;
mod status;
mod timeline;

use self::invocation::{Invocation, TimeoutOption};
use crate::Context;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create, show, move, recover or close the profile's account
    Account(WithTimeout<Subcommands<account::Command>>),
    /// Send an encrypted message
    Send(WithTimeout<send::Arguments>),
    /// Download, list or delete the files of messages
    Attachment(WithTimeout<Subcommands<attachment::Command>>),
    /// Show whether a sent message has been delivered
    Status(WithTimeout<status::Arguments>),
    /// Fetch and print received messages
    Timeline(WithTimeout<timeline::Arguments>),
    /// List the conversations, or print the messages of one contact or group, newest first
    Conversation(WithTimeout<conversation::Arguments>),
    /// Create, join, change or list groups
    Group(WithTimeout<Subcommands<group::Command>>),
    /// Edit or delete a message
    Message(WithTimeout<Subcommands<message::Command>>),
    /// List or cancel the messages that are not saved yet
    Outbox(WithTimeout<Subcommands<outbox::Command>>),
    /// Exchange messages with one contact or group interactively
    Chat(WithTimeout<chat::Arguments>),
    /// Name or block other accounts
    Contact(WithTimeout<Subcommands<contact::Command>>),
    /// Report a sender to the operators of your relay and of its own
    Report(WithTimeout<report::Arguments>),
    /// Link, list or revoke the account's devices
    Device(WithTimeout<Subcommands<device::Command>>),
}

#[derive(clap::Args)]
pub(crate) struct WithTimeout<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    timeout: TimeoutOption,
}

#[derive(clap::Args)]
pub(crate) struct Subcommands<T: clap::Subcommand> {
    #[command(subcommand)]
    command: T,
}

pub(crate) async fn run_command(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Account(command) => command.run(context, account::run_command).await,
        Command::Send(command) => command.run(context, send::send_messages).await,
        Command::Attachment(command) => command.run(context, attachment::run_command).await,
        Command::Status(command) => command.run(context, status::show_status).await,
        Command::Timeline(command) => command.run(context, timeline::print_timeline).await,
        Command::Conversation(command) => {
            command.run(context, conversation::print_conversation).await
        }
        Command::Group(command) => command.run(context, group::run_command).await,
        Command::Message(command) => command.run(context, message::run_command).await,
        Command::Outbox(command) => command.run(context, outbox::run_command).await,
        Command::Chat(command) => command.run(context, chat::run_chat).await,
        Command::Contact(command) => command.run(context, contact::run_command).await,
        Command::Report(command) => command.run(context, report::report_sender).await,
        Command::Device(command) => command.run(context, device::run_command).await,
    }
}

impl<T: clap::Args> WithTimeout<T> {
    async fn run(
        self,
        context: &Context,
        handler: impl AsyncFnOnce(T, &Invocation) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let invocation = Invocation::new(context, self.timeout)?;
        let result = handler(self.arguments, &invocation).await;
        invocation.finish(result).await
    }
}
