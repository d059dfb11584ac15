//! `vireo account standby`.

use anyhow::{Context, Result};
use vireo_client::{RelayId, StandbyPreferences};

use super::Invocation;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// URL or id of a relay to try first; repeat for up to 8. Replaces the previous choice
    #[arg(long, value_name = "RELAY")]
    prefer: Vec<String>,
    /// Allow only the relays in --prefer. If none accepts, the account stays on its closing home
    #[arg(long)]
    no_other_relays: bool,
    /// Prefer no relay and allow any, as a new account does
    #[arg(long, conflicts_with_all = ["prefer", "no_other_relays"])]
    reset: bool,
}

pub(super) async fn run_command(options: Options, invocation: &Invocation) -> Result<()> {
    let client = invocation.open_client().await?;
    if options.prefer.is_empty() && !options.no_other_relays && !options.reset {
        let preferences = invocation.wait_for("the home", client.get_standby_preferences()).await?;
        return print_preferences(invocation, &preferences);
    }
    let mut preferred_homes: Vec<RelayId> = Vec::new();
    for relay in &options.prefer {
        let home = if relay.contains([':', '.']) {
            invocation.wait_for("the preferred relay", client.discover_relay(relay)).await?
        } else {
            relay
                .parse()
                .with_context(|| format!("--prefer {relay:?} is neither a URL nor a relay id"))?
        };
        if !preferred_homes.contains(&home) {
            preferred_homes.push(home);
        }
    }
    let preferences = StandbyPreferences { preferred_homes, any_relay: !options.no_other_relays };
    invocation.wait_for("the home", client.set_standby_preferences(&preferences)).await?;
    print_preferences(invocation, &preferences)
}

fn print_preferences(invocation: &Invocation, preferences: &StandbyPreferences) -> Result<()> {
    let homes = preferences.preferred_homes.iter();
    let mut text: String = homes.map(|home| format!("preferred     {home}\n")).collect();
    text += if preferences.any_relay { "other relays  allowed" } else { "other relays  forbidden" };
    invocation.output.print_result(preferences, text)
}
