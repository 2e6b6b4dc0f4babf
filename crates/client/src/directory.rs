//! Reads the directory: each member's endpoints, BIC, settlement accounts and encryption keys, the overseer, and the scheme.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use epochal_api::GetDirectoryRequest;
use epochal_protocol::{
    Audience, DIRECTORY_RECORD, DirectoryPage, Hash, MemberDirectory, MemberId, Position, Scheme, Sender,
    codec,
};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::transport::attempt::AttemptError;
use crate::transport::connection::Connection;
use crate::{Client, Error};

const NAMES_AT_ONCE: usize = 8;

impl Client {
    /// The directory, with proof. No part of it is older than anything that this client has verified.
    pub async fn directory(&self, deadline: Duration) -> Result<MemberDirectory, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            let (mut members, mut scheme) = (Vec::new(), None);
            loop {
                let page = self.directory_page(MemberId(members.len() as u32), seen, &connection).await?;
                members.extend(page.listings);
                let of_first_page = scheme.get_or_insert(page.annex.scheme);
                if members.len() >= page.digests.len() {
                    let (removed, scheme) = (page.annex.removed, std::mem::take(of_first_page));
                    return Ok(MemberDirectory { overseer: page.overseer, members, removed, scheme });
                }
            }
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// The directory's [digest](MemberDirectory::digest), as fresh as [`Self::directory`] and far smaller. It shows whether a copy
    /// is still right. It takes a credential that may read the whole log.
    pub async fn directory_digest(&self, deadline: Duration) -> Result<Hash, Error> {
        Ok(Hash(self.records(DIRECTORY_RECORD..DIRECTORY_RECORD + 1, deadline).await?.0[0]))
    }

    /// The scheme's part of the directory.
    pub async fn scheme(&self, deadline: Duration) -> Result<Scheme, Error> {
        let seen = self.min_position()?;
        let attempt = |connection: Arc<Connection>| async move {
            Ok(self.directory_page(MemberId(0), seen, &connection).await?.annex.scheme)
        };
        Ok(self.ask(deadline, attempt).await?.0)
    }

    /// The name of every member that has been admitted, from `first` on, with proof. No name ever changes. It takes a credential
    /// that may read the whole log.
    pub async fn member_names(&self, first: MemberId, deadline: Duration) -> Result<Vec<String>, Error> {
        // A node declines to read a member that it lacks, which proves nothing. So the count comes from the ledger's header.
        let count = self.header(deadline).await?.0.member_count();
        let seen = self.min_position()?;
        let name = |member| async move {
            let attempt = |connection: Arc<Connection>| async move {
                let (proof, head) = self.slot(Sender::Operator(member), seen, &connection).await?;
                Ok(proof.name_of(member, &head.state_root)?)
            };
            Ok(self.ask(deadline, attempt).await?.0)
        };
        let names = stream::iter(first.0..count).map(MemberId).map(name).buffered(NAMES_AT_ONCE);
        names.map(Result::transpose).scan((), |(), name| ready(name)).try_collect().await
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
