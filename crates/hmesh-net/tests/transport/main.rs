//! Tests of the network layer, most of them in virtual time.

mod connections;
mod emulation;
mod satellite;
mod sockets;
mod tcp;
mod uplink_scenario;
mod virtual_network;
mod worker;
