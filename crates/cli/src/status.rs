//! `epochal status`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochal_client::GetStatusRequest;
use epochal_ledger::{Governance, KeyChange, MemberStatus};
use epochal_replica::{Activity, CosignerState, Role, SeatStatus, Status};
use serde_json::Value;

use crate::exit::NoStatus;
use crate::home::OWN_TOKEN;
use crate::join::GIVEN_TOKEN;
use crate::output::{self, Output, date};
use crate::profile::NetworkArgs;
use crate::turn::Node;

/// A vote that the node sees so soon after a wait began may have been cast before it.
const VOTE_IN_FLIGHT: Duration = Duration::from_millis(500);
/// Within this time, validators notice that a link has gone silent, and say so.
const NEWS_OF_LINKS: Duration = Duration::from_secs(4);
/// A wait that lasts longer says why.
const QUIET_WAIT: Duration = Duration::from_secs(5);
const ANOTHERS_TURN: &str = "too few of the others say that they stay. A bank that has its turn must stop its node with SIGTERM and start it again, or run `epochal status --end-turn`";

#[derive(clap::Args)]
#[command(
    after_help = "This is one node's word, with no proof. It asks only the first endpoint, and fails if that node is down."
)]
pub struct Args {
    #[command(flatten)]
    network: NetworkArgs,
    /// Ask again every second, for as long as it takes, and print the status once this holds
    #[arg(long, value_name = "CONDITION")]
    wait_until: Option<Condition>,
    /// Give back the turn that `--wait-until spare` took, if you will not stop the node after all
    #[arg(long, conflicts_with = "wait_until")]
    end_turn: bool,
}

/// What an operator waits for between two steps of a runbook.
#[derive(Clone, Copy, clap::ValueEnum)]
enum Condition {
    /// The node is ready, has read back its disk and what it has pruned, can serve the whole history, and votes if it has a seat
    Whole,
    /// A quorum of the other validators votes, is whole, is linked and stays, so this node has its turn to stop
    Spare,
}

impl Condition {
    /// A validator or a link may have failed just before the wait began, so only the votes and the news since then count.
    fn holds(self, status: &Status, waited: Duration) -> bool {
        match self {
            Self::Whole => {
                status.ready
                    && status.whole
                    && !status.history.archives.is_reading_back
                    && (status.role.votes() || !is_seated(status))
            }
            Self::Spare => waited >= NEWS_OF_LINKS && status.spare_stake_within(waited).is_some(),
        }
    }

    /// Why it does not hold yet.
    fn obstacle(self, status: &Status) -> String {
        match self {
            Self::Whole if status.ready && status.whole && status.history.archives.is_reading_back => {
                "the node works, and is reading back its disk or its archive, or waits for a peer to mend a page that its log names".into()
            }
            Self::Whole => trouble(status)
                .unwrap_or_else(|| format!("the node is {}, and not yet ready and whole", status.role)),
            Self::Spare if status.spare_stake().is_some() => {
                "too few of the others have voted since this wait began".into()
            }
            Self::Spare => margin(status),
        }
    }
}

fn is_seated(status: &Status) -> bool {
    status.committee.iter().any(|seat| Some(seat.member) == status.member)
}

fn trouble(status: &Status) -> Option<String> {
    const NO_KEY: &str =
        "this node lacks its seat's voting key until the next close; ask the governors for one";
    let lacks_key =
        is_seated(status) && status.role == Role::Observing && status.cosigner == CosignerState::Ready;
    let unproved = status.history.archives.unproved.filter(|_| status.history_gap.is_none()).map(|last| {
        format!("this node lacks the proofs of positions up to {last}, and asks its peers; if no node serves those entries, the governors must waive them")
    });
    status.trouble.clone().or_else(|| lacks_key.then(|| NO_KEY.into())).or(unproved)
}

impl Args {
    pub async fn run(self, output: Output) -> Result<()> {
        let mut profile = self.network.profile()?;
        // The profile of a home that joined with a given token names that one, which takes no turn.
        if (self.end_turn || matches!(self.wait_until, Some(Condition::Spare)))
            && let Some(token) = profile.token_file.as_mut().filter(|token| token.ends_with(GIVEN_TOKEN))
            && token.with_file_name(OWN_TOKEN).exists()
        {
            token.set_file_name(OWN_TOKEN);
        }
        // Failing over would show another node's health as if it were this one's.
        let endpoint = profile.endpoints()?.swap_remove(0);
        let own_key = self
            .wait_until
            .and_then(|_| self.network.home(&profile)?.node_key().ok())
            .map(|key| key.public());
        let (began, mut said) = (Instant::now(), String::new());
        let mut explain = |why: String| {
            if why != said && began.elapsed() > QUIET_WAIT {
                output.remark(format_args!("Waiting: {why}."));
                said = why;
            }
        };
        let read_back = matches!(self.wait_until, Some(Condition::Whole));
        // The last status, if the node was spare by it and has yet to take its turn.
        let mut spare: Option<Status> = None;
        loop {
            let waited = began.elapsed().saturating_sub(VOTE_IN_FLIGHT);
            let node = Node {
                endpoint: endpoint.clone(),
                options: profile.options()?,
                timeout: self.network.timeout,
            };
            let (attempt, is_attempt) = (rand::random_range(1..=u32::MAX), spare.is_some());
            let answer = match spare.take() {
                Some(status) => node.try_turn(attempt, &status, waited).await,
                None => {
                    node.ask(GetStatusRequest { end_turn: self.end_turn, read_back, ..Default::default() })
                        .await
                }
            };
            match answer {
                Ok(answer) => {
                    let understood = serde_json::from_str::<Value>(&answer.detail)
                        .and_then(|detail| Ok((serde_json::from_str::<Status>(&answer.detail)?, detail)));
                    let (status, detail) = understood
                        .context("cannot understand the node's status; is it of another version?")?;
                    ensure!(
                        own_key.is_none_or(|own| own == status.node_key),
                        "{endpoint} is not the node of this profile's home; name the one to wait for with --endpoint"
                    );
                    let lacks_turn = matches!(self.wait_until, Some(Condition::Spare))
                        && is_seated(&status)
                        && status.turn != Some(attempt);
                    match self.wait_until {
                        Some(condition) if !condition.holds(&status, waited) => {
                            explain(condition.obstacle(&status))
                        }
                        _ if lacks_turn && is_attempt => explain(ANOTHERS_TURN.into()),
                        _ if lacks_turn => {
                            spare = Some(status);
                            continue;
                        }
                        _ => {
                            let text = describe(&status, &detail, &endpoint);
                            return output.show(detail, text);
                        }
                    }
                }
                Err(epochal_client::Error::Unknown { .. }) if self.wait_until.is_some() => {
                    explain(format!("{endpoint} gives no status"))
                }
                Err(epochal_client::Error::Unknown { reason, .. }) => {
                    return Err(NoStatus(format!("{endpoint} gave no status: {reason}")).into());
                }
                Err(other) => return Err(other.into()),
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}

/// `detail` also has what only the node's shell knows.
fn describe(status: &Status, detail: &Value, endpoint: &str) -> String {
    // By member, what each validator ran when it last connected.
    let builds = &detail["builds"];
    let Status { network, epoch, checkpoint, view, leader, position, role, quorum, committee, .. } = status;
    let who =
        status.member.map_or("an observer".into(), |id| format!("{} (member {id})", status.name_of(id)));
    let mut lines = vec![
        format!("node        {who}, {role}, {}", if status.ready { "ready" } else { "NOT ready" }),
        format!("endpoint    {endpoint}"),
        format!("network     {network}"),
        format!("epoch       {epoch}, view {view}, led by member {leader}"),
        format!("checkpoint  {checkpoint}"),
        format!("position    {position}, at {}", date(status.time)),
        format!(
            "stake       {} of {} voting; a quorum is {quorum}",
            status.voting_stake(),
            status.total_stake()
        ),
        format!("margin      {}", margin(status)),
        format!("cosigner    {}", cosigner(status.cosigner)),
    ];
    lines.extend(status.turn.map(|_| {
        "turn        this node's, until you stop it or pass --end-turn; other banks may be waiting".into()
    }));
    lines.extend(status.roll_call.iter().map(|roll_call| {
        let awaited: Vec<_> =
            roll_call.called.difference(&roll_call.answered).map(|member| member.0).collect();
        format!("roll call   open; it waits for members {awaited:?}")
    }));
    lines.extend(status.governance.iter().flat_map(governance));
    if let Some(allowed) = status.allowed_version.filter(|&allowed| allowed > status.version) {
        lines.push(format!(
            "upgrade     from protocol version {}; the governors allow {allowed}",
            status.version
        ));
    }
    lines.extend(status.copy.iter().map(|progress| format!("state copy  {progress}")));
    lines.extend(status.history_gap.iter().map(|gap| {
        format!("history     still filling in, from position {} to {}", gap.start, gap.end.0 - 1)
    }));
    if !status.history.archives.is_readable
        && status.history.archives.unproved.is_none()
        && status.governance.is_some()
    {
        lines.push(
            "history     this node's own archive has not shown its pruned segments; see the node's log"
                .into(),
        );
    }
    for range in &status.history.policy.waived {
        let (first, last) = (range.start, range.end.0 - 1);
        lines.push(if range.is_empty() {
            format!("waived      the checkpoints before position {last}, by the governors")
        } else {
            format!("waived      positions {first} to {last}, by the governors")
        });
    }
    lines.extend(status.history.least_held.map(|range| {
        format!(
            "held least  positions {} to {}: vouched for by a stake of {}, and {} is needed",
            range.from, range.through, range.stake, status.quorum
        )
    }));
    let (archived, archives) = (status.history.archived, status.history.archives);
    let named = status.history.policy.archives.len();
    if archives.configured + named > 0 {
        lines.push(format!(
            "archives    {} of the {named} that the ledger names pass this node's samples; a quorum vouches for them \
             through position {archived}",
            archives.sound
        ));
    }
    let mut objections = status.objections.clone();
    objections.sort_by_key(|objection| std::cmp::Reverse(objection.time));
    lines.extend(objections.iter().take(OBJECTIONS_SHOWN).map(|objection| {
        let [who, leader] = [objection.member, objection.leader].map(|member| status.name_of(member));
        let (when, why, count) = (date(objection.time), objection.grievance, objection.count);
        format!("objection   {who} to the leader {leader} at {when}, because {why} ({count} in all)")
    }));
    for key in &status.rivals {
        lines.push(format!(
            "RIVAL       {} follows a history that contradicts this node's",
            status.name_of_node(key)
        ));
    }
    lines.extend(trouble(status).iter().map(|trouble| format!("TROUBLE     {trouble}")));
    lines.extend(
        detail["statements_trouble"].as_str().map(|why| format!("TROUBLE     no account statements: {why}")),
    );

    let name_width = status.members.iter().map(|member| member.name.chars().count()).fold(4, usize::max);
    lines.push(format!(
        "\nmember  {:name_width$}  {:>12}  {:>12}  {:22}  {:>10}  {:26}  notes",
        "name", "stake", "ceiling", "address", "last voted", "release"
    ));
    for member in &status.members {
        let MemberStatus { id, name, address, ceiling, .. } = member;
        let stake = member.stake.map_or("-".into(), |stake| stake.to_string());
        let seat = committee.iter().find(|seat| seat.member == *id);
        let voted = seat.map_or("-".into(), last_voted);
        let build = &builds[id.to_string()];
        let release = build["software"]
            .as_str()
            .map_or("-".into(), |software| format!("{software}, wire {}", build["wire"]));
        let notes = notes(member, seat, status.serving).join("; ");
        lines.push(
            format!(
                "{id:>6}  {name:name_width$}  {stake:>12}  {ceiling:>12}  {address:22}  {voted:>10}  {release:26}  {notes}"
            )
            .trim_end()
            .into(),
        );
    }
    lines.join("\n")
}

/// The latest so many members' objections are shown. `--json` has every member's.
const OBJECTIONS_SHOWN: usize = 3;

fn cosigner(state: CosignerState) -> &'static str {
    match state {
        CosignerState::Ready => "ready",
        CosignerState::Opening => "agreeing on the signing record",
        CosignerState::Unpaired => "none, so this node can only observe",
        CosignerState::Unreachable => "UNREACHABLE",
        CosignerState::Busy => "held by ANOTHER COPY of this node",
        CosignerState::Foreign => "holds the record of ANOTHER HOME",
    }
}

fn governance(governance: &Governance) -> Vec<String> {
    let mut lines = vec![
        format!("rules       {}", output::rules(&governance.rules)),
        format!("next close  from {}", date(governance.next_roll_call)),
    ];
    let day = governance.business_date.zip(governance.day_ends);
    lines.extend(day.map(|(today, end)| format!("day ends    {}, with the date {today}", date(end))));
    if governance.term_seconds > 0 {
        lines.push(format!(
            "term        a leader stays for {} s, unless a validator objects",
            governance.term_seconds
        ));
    }
    lines.extend(governance.next_rules.iter().map(|rules| format!("next rules  {}", output::rules(rules))));
    if !governance.motions.is_empty() {
        let numbers: Vec<_> = governance.motions.iter().map(|open| open.number.0).collect();
        lines.push(format!("motions     {numbers:?} are open"));
    }
    lines
}

/// Whether the network would go on without this node, which is what an operator asks before stopping it.
fn margin(status: &Status) -> String {
    let is_own_vote =
        |seat: &&SeatStatus| Some(seat.member) == status.member && seat.activity == Activity::Voting;
    let own = status.committee.iter().find(is_own_vote).map_or(0, |seat| u128::from(seat.stake.0));
    let voting = status.voting_stake();
    if voting < status.quorum {
        "NO QUORUM is voting, as this node sees it".into()
    } else if !status.serving {
        "unknown, while this node has no recent commit".into()
    } else if voting - own < status.quorum {
        "the quorum needs this node's votes; do NOT stop this node".into()
    } else if let Some(spare) = status.spare_stake() {
        format!("a quorum votes without this node, with {spare} to spare")
    } else if status.committee.iter().any(|seat| seat.unreliable) {
        "too many of the others cannot vote, or cannot reach one another; do NOT stop this node".into()
    } else if status.committee.iter().all(|seat| seat.whole || seat.activity != Activity::Voting) {
        "the quorum may need this node after the next close; do NOT stop this node".into()
    } else {
        "too many of the others are rebuilding, and may need this node's history; do NOT stop this node"
            .into()
    }
}

fn last_voted(seat: &SeatStatus) -> String {
    match seat.voted_ms_ago.map(|millis| millis / 1000) {
        None => "not seen".into(),
        Some(seconds @ ..120) => format!("{seconds} s ago"),
        Some(seconds) => format!("{} min ago", seconds / 60),
    }
}

fn notes(member: &MemberStatus, seat: Option<&SeatStatus>, is_serving: bool) -> Vec<String> {
    let mut notes = Vec::new();
    match seat.map(|seat| (seat.connected, seat.activity)) {
        Some((false, _)) => notes.push("not connected".into()),
        Some((true, Activity::Silent)) => notes.push("connected, but not voting".into()),
        Some((true, Activity::Waiting)) => notes.push("timing out, and not voting".into()),
        Some((true, Activity::Voting)) | None => {}
    }
    let mut note_if = |applies: bool, note: &str| notes.extend(applies.then(|| note.to_owned()));
    note_if(seat.is_some_and(|seat| seat.activity == Activity::Voting && !seat.whole), "rebuilding");
    note_if(seat.is_some_and(|seat| seat.unreliable), "cannot vote now, or lacks a link to other validators");
    note_if(member.frozen != Default::default(), &format!("its accounts are {}", member.frozen));
    note_if(member.evicted, "evicted on evidence");
    note_if(member.accused, "accused with a retired key; its deposit is frozen until the governors decide");
    note_if(member.being_removed, "being removed by the governors");
    note_if(member.removed, "removed by the governors");
    note_if(member.awaited, "its stake is awaited");
    note_if(
        member.withdrew,
        "WITHDREW stake that was awaited, which holds up joins while any other is missing",
    );
    note_if(member.ceiling.0 == 0, "cannot take a seat until the governors set a ceiling");
    let (usage, quota) = (member.usage, member.quota);
    for (what, used, allowed) in [
        ("clients", usage.clients, quota.clients),
        ("accounts", usage.accounts, quota.accounts),
        ("windows", usage.windows, quota.windows),
    ] {
        // Four fifths leaves the governors time to raise it.
        note_if(used >= allowed - allowed / 5, &format!("has used {used} of its quota of {allowed} {what}"));
    }
    for KeyChange { replaces, key, due, upheld } in &member.key_changes {
        let state = match (upheld, member.key_changes.len()) {
            (true, _) => ", upheld by the governors",
            (false, 1) => "",
            (false, _) => ", DISPUTED",
        };
        note_if(true, &format!("its {replaces} key may be REPLACED by {key} from {}{state}", date(*due)));
    }
    note_if(member.absences > 0, &format!("missed {} roll call(s)", member.absences));
    note_if(member.next_node_key.is_some(), "has a new node key, with which a node must answer a roll call");
    if let Some(version @ 2..) = member.newest_version {
        notes.push(format!("can run protocol version {version}"));
    }
    notes.extend(member.next_address.iter().map(|address| format!("moves to {address} at the next close")));
    notes.extend(member.asked.map(|change| match member.waits_for {
        Some(wait) => format!("asks to {change}, and waits for {wait}"),
        None => format!("asks to {change}"),
    }));
    notes.extend(member.left_at.map(|(epoch, _)| match member.safe_to_switch_off {
        true => format!("left after epoch {epoch}, and is safe to switch off"),
        false if !is_serving => format!("left after epoch {epoch}; only a ready node can say if it may stop"),
        false => format!("left after epoch {epoch}, and must run until its successors hold the history"),
    }));
    notes.extend(
        member.unbonding.iter().map(|parcel| format!("{} unbonds at {}", parcel.amount, date(parcel.until))),
    );
    notes
}
