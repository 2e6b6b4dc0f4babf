//! The groups of a status, an enquiry or a return. Each names one earlier message, and speaks for its transactions.

use std::collections::HashMap;

use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;
use crate::rules::require;
use crate::xml;

const NAMES: [&str; 3] = ["OrgnlMsgId", "OrgnlMsgNmId", "OrgnlCreDtTm"];

/// One `OrgnlGrpInfAndSts` or `OrgnlGrpInf` of a message.
pub struct Group(Element);

/// A transaction, and the index of its group.
pub struct Member {
    pub body: Element,
    pub group: Option<usize>,
    /// Whether it stands for a whole group, which had no transaction.
    pub is_whole: bool,
}

/// Removes a message's groups from its head.
pub fn take(head: &mut Element) -> Vec<Group> {
    ["OrgnlGrpInfAndSts", "OrgnlGrpInf"].into_iter().flat_map(|name| head.take(name)).map(Group).collect()
}

/// Gives each transaction its group, and adds one for each group that says something and has none.
pub fn assign(kind: Kind, groups: &[Group], bodies: Vec<Element>) -> Result<Vec<Member>, Flaw> {
    let mut by_id = HashMap::new();
    for (index, Group(group)) in groups.iter().enumerate() {
        let is_new = by_id.insert(group.text_at("OrgnlMsgId"), index).is_none();
        require(is_new, &group.name, "two name the same message")?;
    }
    let (mut members, mut is_named) = (Vec::new(), vec![false; groups.len()]);
    for body in bodies {
        let group = match groups.len() {
            0 => None,
            1 => Some(0),
            // OriginalGroupInformationMultipleRule
            _ => Some(*by_id.get(&body.text_at("OrgnlGrpInf/OrgnlMsgId")).ok_or_else(|| {
                let path = format!("{}[{}]/OrgnlGrpInf", body.name, members.len() + 1);
                Flaw::new(path, "it must name one of the message's groups")
            })?),
        };
        group.into_iter().for_each(|index| is_named[index] = true);
        members.push(Member { body, group, is_whole: false });
    }
    for (index, Group(group)) in groups.iter().enumerate() {
        if !is_named[index] && (kind == Kind::Enquiry || group.get("GrpSts").is_some()) {
            let body = Element::new(kind.layout().transaction);
            members.push(Member { body, group: Some(index), is_whole: true });
        }
    }
    Ok(members)
}

impl Group {
    /// Roughly the bytes that it adds to each of its transactions.
    pub fn size(&self) -> usize {
        xml::size(&self.0)
    }

    /// The sum of the message that it names, if it gives that.
    pub fn control_sum(&self) -> Option<&Element> {
        self.0.get("OrgnlCtrlSum")
    }

    /// Gives a transaction what the group says and it does not.
    pub fn fill(&self, kind: Kind, body: &mut Element) {
        let (Self(group), layout) = (self, kind.layout());
        layout.shape.fill(body, group.all(layout.reasons).cloned());
        layout.shape.fill(body, group.text_at("GrpSts").map(|status| Element::leaf("TxSts", status)));
        let names = NAMES.iter().filter_map(|name| group.get(name).cloned());
        layout.shape.fill(body, [Element::new("OrgnlGrpInf").with_all(names)]);
    }

    /// Checks that it does not contradict a transaction that it has [filled](Self::fill).
    pub fn check(&self, body: &Element, is_whole: bool) -> Result<(), Flaw> {
        let Self(group) = self;
        let named = |parent: &Element| parent.text_at("OrgnlMsgNmId").and_then(Kind::named);
        let is_same = |own: &Element| {
            own.text_at("OrgnlMsgId") == group.text_at("OrgnlMsgId") && named(own) == named(group)
        };
        // OriginalGroupInformationSingleRule
        require(
            body.get("OrgnlGrpInf").is_none_or(is_same),
            "OrgnlGrpInf",
            "its group names another message",
        )?;
        let several = "a delivery has one transaction, so name each of these";
        let is_one = group.text_at("OrgnlNbOfTxs").is_none_or(|count| count.parse() == Ok(1u64));
        require(!is_whole || is_one, "OrgnlNbOfTxs", several)?;
        let counts = group.all("NbOfTxsPerSts").filter_map(|it| it.text_at("DtldNbOfTxs")?.parse().ok());
        require(!is_whole || counts.fold(0, u64::saturating_add) <= 1, "NbOfTxsPerSts", several)?;

        let Some(status) = body.text_at("TxSts") else { return Ok(()) };
        // GroupStatusRejectedRule, GroupStatusReceivedRule, GroupStatusAcceptedRule, GroupStatusPendingRule
        let fits = match group.text_at("GrpSts") {
            None | Some("PART") => true,
            Some(only @ ("RJCT" | "RCVD")) => status == only,
            Some("PDNG" | "ACTC" | "ACCP" | "ACSP" | "ACSC" | "ACCC" | "ACWC" | "ACWP") => status != "RJCT",
            Some(other) => status == other,
        };
        require(fits, "TxSts", format_args!("GrpSts allows no {status}"))?;
        let counts_it = |count: &Element| {
            count.text_at("DtldSts") == Some(status)
                && count.text_at("DtldNbOfTxs").is_some_and(|number| number.parse() != Ok(0u64))
        };
        let is_counted = group.get("NbOfTxsPerSts").is_none() || group.all("NbOfTxsPerSts").any(counts_it);
        require(is_counted, "TxSts", format_args!("NbOfTxsPerSts counts no {status}"))
    }
}
