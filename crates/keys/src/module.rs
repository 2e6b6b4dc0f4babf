//! Ed25519 keys in a hardware module, through PKCS#11 3.0's `CKM_EDDSA`.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, io};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as ModuleError, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::types::AuthPin;
use epochal_client::{ExternalKey, PerProcess};
use epochal_protocol::{PublicKey, Signature};
use parking_lot::{Mutex, RwLock};

use crate::{Error, Secret, Uri, read_secret};

/// The DER encoding of Ed25519's object identifier, 1.3.101.112.
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// How often this process has restarted a module. A handle from before a restart may name another key after it.
static RESTARTS: PerProcess<RwLock<u64>> = PerProcess::new();
/// The tokens in which keys have been opened. Those log in again by themselves.
static TOKENS: PerProcess<Mutex<BTreeSet<String>>> = PerProcess::new();

/// A key pair in a token. It logs in again if its session is lost, as when the module restarts or fails over.
pub struct ModuleKey {
    uri: Uri,
    public: PublicKey,
    /// A session takes one operation at a time.
    state: Mutex<State>,
}

struct State {
    /// It is forgotten once the token refuses it, since a token locks itself after a few tries.
    pin: Option<Secret>,
    opened: Option<Opened>,
}

/// A session that is logged in, and the key pair as it was found there.
struct Opened {
    session: Session,
    private: ObjectHandle,
    public: PublicKey,
    restarts: u64,
}

impl ModuleKey {
    pub fn open(uri: &Uri, ask: impl FnOnce(&str) -> io::Result<Secret>) -> Result<Self, Error> {
        let pin = pin_of(uri, ask)?;
        let restarts = RESTARTS.get().read();
        let opened = Opened::find(log_in(uri, false, &pin)?, uri, *restarts)?;
        let public = opened.public;
        TOKENS.get().lock().insert(uri.token.clone());
        Ok(Self {
            uri: uri.clone(),
            public,
            state: Mutex::new(State { pin: Some(pin), opened: Some(opened) }),
        })
    }

    /// Some modules find a token that came back only once they are initialised again. That ends all their sessions, so it comes last.
    fn reopen(&self, pin: &str, restarts: &mut u64) -> Result<Opened, Error> {
        let session = match log_in(&self.uri, false, pin) {
            Err(Error::Module(_)) if !is_used_by_host(&self.uri.module) => {
                *restarts += 1;
                let _ = Pkcs11::new(&self.uri.module).and_then(Pkcs11::finalize);
                log_in(&self.uri, false, pin)
            }
            session => session,
        };
        let opened = Opened::find(session?, &self.uri, *restarts)?;
        if opened.public != self.public {
            return Err(Error::Module(format!("another key now has the name {:?}", self.uri.object)));
        }
        Ok(opened)
    }

    fn sign_or_reopen(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let State { pin, opened } = &mut *self.state.lock();
        {
            let restarts = RESTARTS.get().read();
            let current = opened.as_ref().filter(|opened| opened.restarts == *restarts);
            if let Some(Ok(signature)) = current.map(|opened| opened.sign(message)) {
                return Ok(signature);
            }
        }
        let mut restarts = RESTARTS.get().write();
        *opened = None;
        let known = pin.as_ref().ok_or_else(|| Error::WrongPin(self.uri.token.clone()))?;
        let reopened = self.reopen(known, &mut restarts);
        if matches!(reopened, Err(Error::WrongPin(_))) {
            *pin = None;
        }
        opened.insert(reopened?).sign(message)
    }
}

impl fmt::Debug for ModuleKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ModuleKey").field("public", &self.public).finish_non_exhaustive()
    }
}

impl Opened {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        Ok(self.session.sign(&mechanism, self.private, message)?)
    }

    fn find(session: Session, uri: &Uri, restarts: u64) -> Result<Self, Error> {
        let private = find_one(&session, uri, ObjectClass::PRIVATE_KEY)?;
        // Such a key needs a login between `C_SignInit` and `C_Sign`, which `cryptoki` makes in one call.
        let asks_each_time = session.get_attributes(private, &[AttributeType::AlwaysAuthenticate])?;
        if asks_each_time.contains(&Attribute::AlwaysAuthenticate(true)) {
            return Err(Error::Module(format!(
                "the key {:?} asks for the PIN at each signature (CKA_ALWAYS_AUTHENTICATE), which is not supported; use a key without that",
                uri.object
            )));
        }
        let public = read_public(&session, find_one(&session, uri, ObjectClass::PUBLIC_KEY)?)?;
        Ok(Self { session, private, public, restarts })
    }
}

impl ExternalKey for ModuleKey {
    fn public(&self) -> PublicKey {
        self.public
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, String> {
        let bytes = self.sign_or_reopen(message).map_err(|error| error.to_string())?;
        bytes.try_into().map(Signature).map_err(|_| "the module's signature is not of 64 bytes".into())
    }
}

pub fn generate(uri: &Uri, ask: impl FnOnce(&str) -> io::Result<Secret>) -> Result<PublicKey, Error> {
    let session = log_in(uri, true, &pin_of(uri, ask)?)?;
    let label = Attribute::Label(uri.object.clone().into());
    if !session.find_objects(std::slice::from_ref(&label))?.is_empty() {
        return Err(Error::Module(format!("the token already has an object named {:?}", uri.object)));
    }
    // Other tools pair the two halves by their id.
    let mut id = vec![0; 16];
    getrandom::fill(&mut id).expect("the operating system has randomness");
    // A token chooses whatever is left unsaid, so every use but signing is ruled out.
    let both = [Attribute::Token(true), label, Attribute::Id(id), Attribute::Derive(false)];
    let public = [
        Attribute::Private(false),
        Attribute::Verify(true),
        Attribute::VerifyRecover(false),
        Attribute::Encrypt(false),
        Attribute::Wrap(false),
        Attribute::EcParams(ED25519.into()),
    ];
    let private = [
        Attribute::Private(true),
        Attribute::Sign(true),
        Attribute::SignRecover(false),
        Attribute::Decrypt(false),
        Attribute::Unwrap(false),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
    ];
    let (public, private) = ([&both[..], &public].concat(), [&both[..], &private].concat());
    let (public, _) = session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
    read_public(&session, public)
}

/// Waits until no other process of ours is logging in to this module, and keeps them out until the result is dropped.
///
/// SoftHSM rewrites its token at each login, and a process that reads it meanwhile finds no token. The lock is only
/// advisory, and anyone could hold it, so the wait is bounded.
fn take_turn(module: &Path) -> Option<File> {
    const PATIENCE: Duration = Duration::from_secs(10);
    let (library, began) = (File::open(module).ok()?, Instant::now());
    while matches!(library.try_lock(), Err(TryLockError::WouldBlock)) && began.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(2));
    }
    Some(library)
}

/// Whether the program has logged in to a token by itself. A restart would end those sessions behind its back.
fn is_used_by_host(module: &Path) -> bool {
    let Ok(module) = Pkcs11::new(module) else { return false };
    module.get_slots_with_token().unwrap_or_default().into_iter().any(|slot| {
        let state = || module.open_ro_session(slot)?.get_session_info().map(|it| it.session_state());
        module.get_token_info(slot).is_ok_and(|token| !TOKENS.get().lock().contains(token.label()))
            && state().is_ok_and(|state| state == SessionState::RoUser)
    })
}

fn pin_of(uri: &Uri, ask: impl FnOnce(&str) -> io::Result<Secret>) -> Result<Secret, Error> {
    match &uri.pin_file {
        Some(path) => {
            read_secret(path).map_err(|error| Error::File { path: path.clone(), flaw: error.to_string() })
        }
        None => ask(&format!("PIN of the token {:?}: ", uri.token)).map_err(Error::Prompt),
    }
}

fn log_in(uri: &Uri, writes: bool, pin: &str) -> Result<Session, Error> {
    let _turn = take_turn(&uri.module);
    let module = Pkcs11::new(&uri.module)
        .map_err(|error| Error::Module(format!("cannot load {}: {error}", uri.module.display())))?;
    // A process initialises a module and logs in to a token only once, however many keys it opens.
    match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Ok(()) | Err(ModuleError::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
        Err(error) => return Err(error.into()),
    }
    let mut slots = module.get_slots_with_token()?;
    slots.retain(|slot| module.get_token_info(*slot).is_ok_and(|token| token.label() == uri.token));
    let [slot] = slots[..] else {
        return Err(Error::Module(format!(
            "it has {} tokens named {:?}, and not one",
            slots.len(),
            uri.token
        )));
    };
    // A token counts each wrong try, and locks itself after a few. Only one with a keypad needs no PIN.
    let pin = pin.lines().next().unwrap_or_default();
    if pin.is_empty() && !module.get_token_info(slot)?.protected_authentication_path() {
        return Err(Error::Prompt(io::Error::other("it is empty, so it was not tried")));
    }
    let session = if writes { module.open_rw_session(slot)? } else { module.open_ro_session(slot)? };
    match session.login(UserType::User, Some(&AuthPin::from(pin))) {
        Ok(()) | Err(ModuleError::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
        Err(ModuleError::Pkcs11(RvError::PinIncorrect, _)) => Err(Error::WrongPin(uri.token.clone())),
        Err(error) => Err(error.into()),
    }
}

fn find_one(session: &Session, uri: &Uri, class: ObjectClass) -> Result<ObjectHandle, Error> {
    let template = [
        Attribute::Class(class),
        Attribute::KeyType(KeyType::EC_EDWARDS),
        Attribute::Label(uri.object.clone().into()),
    ];
    match session.find_objects(&template)?[..] {
        [handle] => Ok(handle),
        ref found => Err(Error::Module(format!(
            "the token has {} Ed25519 key pairs named {:?}, and not one",
            found.len(),
            uri.object
        ))),
    }
}

/// Modules differ on whether the point is bare or wrapped in a DER octet string.
fn read_public(session: &Session, handle: ObjectHandle) -> Result<PublicKey, Error> {
    let point = match session.get_attributes(handle, &[AttributeType::EcPoint])?.pop() {
        Some(Attribute::EcPoint(point)) => point,
        _ => Vec::new(),
    };
    let bare = match &point[..] {
        [0x04, 32, bare @ ..] if bare.len() == 32 => bare,
        bare => bare,
    };
    bare.try_into().map(PublicKey).map_err(|_| Error::Module("the public key is not an Ed25519 point".into()))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const MODULES: [&str; 3] = [
        "/usr/lib/softhsm/libsofthsm2.so",
        "/usr/lib64/pkcs11/libsofthsm2.so",
        "/usr/local/lib/softhsm/libsofthsm2.so",
    ];
    const IS_CHILD: &str = "EPOCHAL_TEST_HAS_TOKEN";

    /// SoftHSM takes its settings from the environment, so a test runs itself again in a process that has a new token.
    fn with_token(test: &str, check: impl FnOnce(Uri)) {
        if std::env::var_os(IS_CHILD).is_some() {
            let module =
                MODULES.into_iter().find(|path| Path::new(path).exists()).expect("SoftHSM is installed");
            return check(format!("pkcs11:token=bank;object=k?module-path={module}").parse().unwrap());
        }
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(
            folder.path().join("conf"),
            format!("directories.tokendir = {}", folder.path().display()),
        )
        .unwrap();
        let run = |program: &Path, line: &str| {
            let mut command = Command::new(program);
            command
                .args(line.split(' '))
                .current_dir(&folder)
                .env("SOFTHSM2_CONF", "conf")
                .env(IS_CHILD, "1");
            let output = command.output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        run("softhsm2-util".as_ref(), "--init-token --free --label bank --so-pin 135790 --pin 246810");
        let said = run(&std::env::current_exe().unwrap(), &format!("--exact module::tests::{test}"));
        assert!(said.contains("1 passed"), "{said}");
    }

    fn pin(_: &str) -> io::Result<Secret> {
        Ok("246810".to_owned().into())
    }

    #[test]
    fn a_new_key_can_only_sign() {
        with_token("a_new_key_can_only_sign", |uri| {
            use AttributeType::{Decrypt, Derive, SignRecover, Unwrap};
            generate(&uri, pin).unwrap();
            let key = ModuleKey::open(&uri, pin).unwrap();
            let Opened { session, private, .. } = key.state.lock().opened.take().unwrap();
            let uses = session.get_attributes(private, &[Decrypt, Derive, SignRecover, Unwrap]);
            let none = [Attribute::Decrypt, Attribute::Derive, Attribute::SignRecover, Attribute::Unwrap];
            assert_eq!(uses.unwrap(), none.map(|attribute| attribute(false)));
            key.sign(b"message").unwrap();
        });
    }

    /// SoftHSM keeps each token in a folder.
    fn without_the_token(act: impl FnOnce()) {
        let mut files = std::fs::read_dir(".").unwrap().map(|file| file.unwrap().path());
        let (token, away) = (files.find(|path| path.is_dir()).unwrap(), tempfile::tempdir().unwrap());
        std::fs::rename(&token, away.path().join("token")).unwrap();
        act();
        std::fs::rename(away.path().join("token"), token).unwrap();
    }

    #[test]
    fn each_key_signs_again_once_its_token_is_back() {
        with_token("each_key_signs_again_once_its_token_is_back", |uri| {
            let uris = ["a", "b"].map(|name| Uri { object: name.into(), ..uri.clone() });
            let keys = uris.map(|uri| generate(&uri, pin).and_then(|_| ModuleKey::open(&uri, pin)).unwrap());
            let sign = || keys.each_ref().map(|key| key.sign(b"message").unwrap());
            let before = sign();
            for key in &keys {
                without_the_token(|| assert!(key.sign(b"message").is_err()));
                assert_eq!([sign(), sign()], [before; 2]);
            }
        });
    }

    #[test]
    fn a_token_that_is_away_ends_no_session_of_the_host_program() {
        with_token("a_token_that_is_away_ends_no_session_of_the_host_program", |uri| {
            let own =
                std::fs::read_dir(".").unwrap().map(|it| it.unwrap().path()).find(|it| it.is_dir()).unwrap();
            let line = "--init-token --free --label host --so-pin 135790 --pin 246810";
            assert!(Command::new("softhsm2-util").args(line.split(' ')).status().unwrap().success());
            let hosts = log_in(&Uri { token: "host".into(), ..uri.clone() }, false, "246810").unwrap();
            let key = generate(&uri, pin).and_then(|_| ModuleKey::open(&uri, pin)).unwrap();
            std::fs::remove_dir_all(own).unwrap();
            assert!(key.sign(b"message").is_err());
            assert_eq!(hosts.get_session_info().unwrap().session_state(), SessionState::RoUser);
        });
    }

    #[test]
    fn a_pin_that_the_token_has_refused_is_not_tried_again() {
        with_token("a_pin_that_the_token_has_refused_is_not_tried_again", |uri| {
            let change = |old: &str, new: &str| {
                let session = log_in(&uri, true, old).unwrap();
                session.set_pin(&old.into(), &new.into()).and_then(|()| session.logout()).unwrap();
            };
            generate(&uri, pin).unwrap();
            let key = ModuleKey::open(&uri, pin).unwrap();
            for (old, new) in [("246810", "111111"), ("111111", "246810")] {
                change(old, new);
                assert!(key.sign(b"message").unwrap_err().contains("is wrong"));
            }
        });
    }

    #[test]
    fn an_empty_pin_is_not_tried_and_a_pin_file_opens_as_windows_saves_it() {
        with_token("an_empty_pin_is_not_tried_and_a_pin_file_opens_as_windows_saves_it", |uri| {
            let uri = Uri { pin_file: Some("pin".into()), ..uri };
            for empty in ["", "\r\n246810", "\u{feff}"] {
                std::fs::write("pin", empty).unwrap();
                assert!(generate(&uri, pin).unwrap_err().to_string().contains("empty"));
            }
            std::fs::write("pin", "\u{feff}246810\r\n").unwrap();
            generate(&uri, pin).unwrap();
        });
    }

    #[test]
    fn a_key_that_asks_for_the_pin_at_each_signature_is_refused_by_name() {
        with_token("a_key_that_asks_for_the_pin_at_each_signature_is_refused_by_name", |uri| {
            let (session, label) = (log_in(&uri, true, "246810").unwrap(), Attribute::Label("k".into()));
            let public = [label.clone(), Attribute::EcParams(ED25519.into())];
            let private = [label, Attribute::Private(true), Attribute::AlwaysAuthenticate(true)];
            session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private).unwrap();
            let error = ModuleKey::open(&uri, pin).unwrap_err();
            assert!(error.to_string().contains("CKA_ALWAYS_AUTHENTICATE"), "{error}");
        });
    }
}
