//! gRPC calls whose answers are kept as the bytes that came.

use std::net::SocketAddr;

use bytes::{Buf, BufMut};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::transport::Channel;

struct Raw;

impl Codec for Raw {
    type Encode = Vec<u8>;
    type Decode = Vec<u8>;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Raw {
    type Item = Vec<u8>;
    type Error = Status;

    fn encode(&mut self, message: Vec<u8>, into: &mut EncodeBuf) -> Result<(), Status> {
        into.put_slice(&message);
        Ok(())
    }
}

impl Decoder for Raw {
    type Item = Vec<u8>;
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf) -> Result<Option<Vec<u8>>, Status> {
        Ok(Some(from.copy_to_bytes(from.remaining()).into()))
    }
}

/// Sends one message to a method of any kind, and returns all that comes back. Of `FollowLog`, which never ends, that is one page.
pub async fn call(address: SocketAddr, token: &str, method: &str, message: Vec<u8>) -> Vec<u8> {
    let channel = Channel::from_shared(format!("http://{address}")).unwrap().connect().await.unwrap();
    let (mut client, mut request) = (tonic::client::Grpc::new(channel), tonic::Request::new(message));
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    client.ready().await.unwrap();
    let path = format!("/epochal.v1.Ledger/{method}").parse().unwrap();
    let (mut answers, mut bytes) =
        (client.server_streaming(request, path, Raw).await.unwrap().into_inner(), Vec::new());
    while let Some(answer) = answers.message().await.unwrap() {
        bytes.extend(answer);
        if method == "FollowLog" {
            break;
        }
    }
    bytes
}
