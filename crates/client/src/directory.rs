//! Reads the directory: each member's endpoints, BIC, settlement accounts and encryption keys, and the overseer.

use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetDirectoryRequest;
use epochal_protocol::{Audience, DirectoryPage, MemberDirectory, MemberId, Position, codec};

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error};

impl Client {
    /// The directory, with proof. No part of it is older than anything that this client has verified.
    pub async fn directory(&self, deadline: Duration) -> Result<MemberDirectory, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let mut members = Vec::new();
            loop {
                let page = self.directory_page(MemberId(members.len() as u32), seen, &connection).await?;
                members.extend(page.listings);
                if members.len() >= page.digests.len() {
                    return Ok(MemberDirectory { overseer: page.overseer, members, removed: page.removed });
                }
            }
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// Whether one of the endpoints that it was given has said, in a poll, that it is this member's node.
    ///
    /// Nothing proves that. So it is a reason to leave the member's other endpoints out of a profile, and never one to believe more.
    pub fn has_endpoint_of(&self, member: MemberId) -> bool {
        let (polls, member) = (self.verifier().polls(), Audience::of_member(self.network().id(), member));
        let mut given = polls.endpoints.iter().filter_map(|each| Audience::of(&each.url));
        given.any(|each| polls.owners.confirms(&each, &member))
    }

    async fn directory_page(
        &self,
        from: MemberId,
        seen: Position,
        connection: &Connection,
    ) -> Result<DirectoryPage, AttemptError> {
        let call = GetDirectoryRequest { from_member: from.0, min_position: seen.0 };
        let answer = connection.api()?.get_directory(call).await?.into_inner();
        AttemptError::if_any(answer.problem).map_err(|error| error.excused_if(answer.position < seen.0))?;
        let page: DirectoryPage = codec::decode(&answer.page)?;
        let head = self.verify_fresh(&page.commit_proof, seen, connection).await?;
        page.verify(from, &head.state_root)?;
        self.has_verified(head.position);
        Ok(page)
    }
}
