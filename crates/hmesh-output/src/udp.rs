//! Sends datagrams, and waits for the ICMP errors that are the only sign of their loss.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::UdpSocket;

use super::{DeliveryFailure, FailureKind};

/// A router reports a host that is down after three ARP requests, one second apart.
const ICMP_TIMEOUT: Duration = Duration::from_secs(4);
/// Linux sends a peer one ICMP error a second, so an earlier retry would look successful.
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Small bursts fit a receiver's socket buffer.
const BURST_SIZE: usize = 8;
const BURST_INTERVAL: Duration = Duration::from_millis(25);

/// Sends `datagrams` to each of `addresses` in turn, until one reports no error.
pub async fn send_datagrams(
    addresses: &[SocketAddr],
    datagrams: &[String],
) -> Result<(), DeliveryFailure> {
    let mut error = anyhow::anyhow!("the host has no address");
    for address in addresses {
        match send_to_address(*address, datagrams).await {
            Ok(()) => return Ok(()),
            Err(cause) => error = cause.into(),
        }
    }
    let kind = FailureKind::Unavailable(RETRY_DELAY);
    Err(DeliveryFailure { error, kind })
}

async fn connect_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let (local_ip, level, option): (IpAddr, _, _) = match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED.into(), libc::SOL_IP, libc::IP_RECVERR),
        SocketAddr::V6(_) => (
            Ipv6Addr::UNSPECIFIED.into(),
            libc::SOL_IPV6,
            libc::IPV6_RECVERR,
        ),
    };
    let socket = UdpSocket::bind((local_ip, 0)).await?;
    // Without this option, Linux hides "host unreachable" and "network unreachable".
    enable_option(&socket, level, option)?;
    socket.connect(address).await?;
    Ok(socket)
}

async fn send_to_address(address: SocketAddr, datagrams: &[String]) -> io::Result<()> {
    let socket = connect_socket(address).await?;
    for burst in datagrams.chunks(BURST_SIZE) {
        for datagram in burst {
            socket.send(datagram.as_bytes()).await?;
        }
        tokio::time::sleep(BURST_INTERVAL).await;
    }
    wait_for_error(&socket).await
}

async fn wait_for_error(socket: &UdpSocket) -> io::Result<()> {
    _ = tokio::time::timeout(ICMP_TIMEOUT, socket.ready(Interest::ERROR)).await;
    socket.take_error()?.map_or(Ok(()), Err)
}

fn enable_option(socket: &UdpSocket, level: libc::c_int, option: libc::c_int) -> io::Result<()> {
    let value: libc::c_int = 1;
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as _);
    // SAFETY: the descriptor is open, and `pointer` is valid for `length` bytes during the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_reports_an_error_hides_no_other() {
        let receiver = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        // A connected socket keeps its port, and answers other peers with "port unreachable".
        let closed = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let addresses = [&closed, &receiver].map(|socket| socket.local_addr().unwrap());
        closed.connect(addresses[1]).await.unwrap();
        let datagrams = ["alert".to_owned()];
        assert!(send_datagrams(&addresses, &datagrams).await.is_ok());
        assert_eq!(receiver.recv(&mut [0; 16]).await.unwrap(), 5);

        let failure = send_datagrams(&addresses[..1], &datagrams).await.err();
        assert!(failure.unwrap().kind == FailureKind::Unavailable(RETRY_DELAY));
    }

    /// "Host unreachable" needs a network namespace. It differs from "port unreachable" in that it
    /// arrives after 3 s, and only on a socket with an error queue.
    #[tokio::test]
    async fn an_error_after_three_seconds_reaches_the_error_queue_and_fails_the_batch() {
        let closed = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = closed.local_addr().unwrap();
        closed.connect(address).await.unwrap();
        let socket = connect_socket(address).await.unwrap();
        // Tokio fires timers in the order of their deadlines, and this branch is polled first.
        let send_late = async {
            tokio::time::sleep(Duration::from_millis(3100)).await;
            socket.send(b"alert").await.unwrap();
            socket.ready(Interest::ERROR).await.unwrap();
        };
        socket.writable().await.unwrap();
        let ((), result) = tokio::join!(biased; send_late, wait_for_error(&socket));
        assert!(result.is_err());
        let (descriptor, buffer) = (socket.as_raw_fd(), std::ptr::null_mut());
        // SAFETY: the descriptor is open, and the call writes no bytes.
        let length = unsafe { libc::recv(descriptor, buffer, 0, libc::MSG_ERRQUEUE) };
        assert_eq!(length, 0, "{}", io::Error::last_os_error());
    }
}
