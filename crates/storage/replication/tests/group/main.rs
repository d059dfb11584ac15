//! Replication groups in one process, on real sockets and disks.

mod disks;
mod failover;
mod fixture;
mod membership;
mod migrations;
mod peers;
mod slow_paths;
