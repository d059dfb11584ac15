//! Groups. Only the membership rules exist so far; `journal/groups.md` has the design.

#[allow(dead_code)]
mod membership;
#[cfg(test)]
mod model;
