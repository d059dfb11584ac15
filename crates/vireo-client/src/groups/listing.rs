//! Groups as the application sees them.

use rusqlite::Connection;
use vireo_protocol::AccountId;

use super::state::GroupState;
use crate::profile::groups::GroupStatus;
use crate::profile::sql::Statements;
use crate::{GroupId, Result};

/// This device's view of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Group {
    /// The group's permanent id.
    pub id: GroupId,
    /// The name that its owner has chosen. It need not be unique.
    pub name: String,
    /// The account that has created it. Only this one chooses admins, and it cannot be removed.
    pub owner: AccountId,
    /// The members that can add and remove others, starting with the owner.
    pub admins: Vec<AccountId>,
    /// All members, starting with the owner. After this account's removal, they are no longer updated.
    pub members: Vec<AccountId>,
    /// This account's relation to the group.
    pub status: GroupStatus,
}

pub(crate) fn load_group(database: &Connection, own: AccountId, id: GroupId) -> Result<Group> {
    let state = GroupState::load(database, id)?.ok_or_else(|| id.to_unknown_error())?;
    let view = state.membership.compute_view();
    let members = state.list_members(&view);
    let admins = members.iter().copied().filter(|member| state.membership.is_admin(&view, *member));
    let (admins, status) = (admins.collect(), state.get_status(&view, own));
    Ok(Group { id, name: state.genesis.name, owner: state.genesis.owner, admins, members, status })
}

/// Lists the groups by name.
pub(crate) fn list_groups(database: &Connection, own: AccountId) -> Result<Vec<Group>> {
    let ids = database.query_rows("SELECT id FROM groups", [])?.into_iter();
    let mut groups =
        ids.map(|(id,)| load_group(database, own, GroupId(id))).collect::<Result<Vec<_>>>()?;
    groups.sort_by(|first, second| (&first.name, first.id).cmp(&(&second.name, second.id)));
    Ok(groups)
}
