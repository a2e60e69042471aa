use std::time::Duration;

use hmesh_api::{Channel, NetworkCommand, Scope};
use hmesh_net::{NetworkConfig, Transport, TransportEvent};

use crate::connections::ACCEPTED;
use crate::virtual_network::{DIALLED, PORT, issue_credentials};

/// Drives both transports until `receiver` has an event.
async fn receive_event(sender: &mut Transport, receiver: &mut Transport) -> TransportEvent {
    loop {
        tokio::select! {
            _ = sender.next_event() => {}
            event = receiver.next_event() => return event,
            () = tokio::time::sleep(Duration::from_secs(30)) => panic!("no event within 30 s"),
        }
    }
}

#[tokio::test]
async fn probes_and_messages_share_one_udp_port() {
    let config = NetworkConfig {
        listen: ([127, 0, 0, 1], 0).into(),
        ..NetworkConfig::default()
    };
    let [mut sender, mut receiver] =
        [PORT, PORT + 1].map(|host| Transport::bind(&config, &issue_credentials(host)).unwrap());
    let (address, scope) = (receiver.local_address(), Scope::Site);

    sender.execute(NetworkCommand::Probe {
        address,
        scope,
        payload: vec![7; 1350],
    });
    let expected = TransportEvent::Probe {
        address: sender.local_address(),
        payload: vec![7; 1350],
    };
    assert_eq!(receive_event(&mut sender, &mut receiver).await, expected);

    sender.execute(NetworkCommand::Dial {
        is_slow: false,
        connection: DIALLED,
        address,
        scope,
    });
    assert!(matches!(
        receive_event(&mut sender, &mut receiver).await,
        TransportEvent::Connected { .. }
    ));
    let payload: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    sender.execute(NetworkCommand::Send {
        connection: DIALLED,
        channel: Channel::Backlog,
        payload: payload.clone(),
    });
    assert!(
        receive_event(&mut sender, &mut receiver).await
            == TransportEvent::Message {
                connection: ACCEPTED,
                payload
            }
    );

    sender.shut_down();
    assert_eq!(
        receive_event(&mut sender, &mut receiver).await,
        TransportEvent::Closed {
            connection: ACCEPTED
        }
    );

    let error = Transport::bind(
        &NetworkConfig {
            listen: address,
            ..config
        },
        &issue_credentials(PORT),
    )
    .err()
    .unwrap();
    assert!(
        error
            .to_string()
            .starts_with(&format!("cannot listen on UDP {address}"))
    );
}
