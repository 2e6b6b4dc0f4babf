//! Opens an entry's sealed details, for the table `details`. All that they say is the sender's word.

use epochal_client::{DecryptionKey, SealError};
use epochal_iso20022::{Message, Transaction};
use epochal_protocol::{Date, Entry, NetworkId, Position};

use crate::copy::Rows;

/// For each column from `end_to_end_id` to `status`, the elements that may fill it.
const ELEMENTS: [&[&str]; 8] = [
    &["PmtId/EndToEndId", "OrgnlEndToEndId"],
    &["PmtId/TxId", "OrgnlTxId"],
    &["Dbtr/Nm", "Dbtr/FinInstnId/BICFI"],
    &["DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id"],
    &["Cdtr/Nm", "Cdtr/FinInstnId/BICFI"],
    &["CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id"],
    &["RmtInf/Ustrd"],
    &["TxSts"],
];

pub struct Details {
    position: Position,
    date: Date,
    problem: Option<String>,
    message_type: Option<&'static str>,
    elements: [Option<String>; ELEMENTS.len()],
    document: Option<String>,
}

impl Details {
    pub const COLUMNS: u16 = 5 + ELEMENTS.len() as u16;

    /// It is `None` unless the entry has sealed details.
    pub fn open(entry: &Entry, date: Date, network: NetworkId, keys: &[DecryptionKey]) -> Option<Self> {
        let (request, _) = entry.request()?;
        let (details, operation) = (request.details().filter(|it| it.sealed.is_some())?, request.operation());
        let mut tries =
            keys.iter().map(|key| key.open_details(network, request.id().sender, &operation, &details));
        let opened =
            tries.find(|it| *it != Err(SealError::NotARecipient)).unwrap_or(Err(SealError::NotARecipient));
        let (position, elements) = (entry.position, Default::default());
        let empty = Self { position, date, problem: None, message_type: None, elements, document: None };
        Some(match opened {
            Ok(bytes) => empty.with_content(&bytes),
            Err(why) => Self { problem: Some(why.to_string()), ..empty },
        })
    }

    fn with_content(self, bytes: &[u8]) -> Self {
        let as_sealed = || Some(String::from_utf8_lossy(bytes).into_owned());
        let element = |message: &Transaction, paths: &[&str]| {
            paths.iter().find_map(|it| message.text(it)).map(String::from)
        };
        match Message::unpack(bytes) {
            Some(Ok(message)) => Self {
                message_type: Some(message.kind().name()),
                elements: ELEMENTS.map(|paths| element(&message, paths)),
                // A long one is sealed in gzip.
                document: Some(str::from_utf8(bytes).map_or_else(|_| message.to_xml(), String::from)),
                ..self
            },
            Some(Err(flaw)) => Self { problem: Some(flaw.to_string()), document: as_sealed(), ..self },
            None => Self { document: as_sealed(), ..self },
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.elements.iter().chain([&self.document]).flatten().map(String::len).sum::<usize>()
    }

    pub fn write(&self, rows: &mut Rows) {
        rows.put(self.position.0).put(self.date).put(self.problem.as_deref()).put(self.message_type);
        self.elements.iter().chain([&self.document]).for_each(|text| _ = rows.put(text.as_deref()));
    }
}
