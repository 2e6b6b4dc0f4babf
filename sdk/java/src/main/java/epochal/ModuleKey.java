package epochal;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_ALWAYS_AUTHENTICATE;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKA_EC_POINT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKK_EC_EDWARDS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKM_EDDSA;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKO_PRIVATE_KEY;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKO_PUBLIC_KEY;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_CRYPTOKI_ALREADY_INITIALIZED;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_PIN_INCORRECT;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_USER_ALREADY_LOGGED_IN;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKS_RO_USER_FUNCTIONS;
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKU_USER;

import epochal.codec.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.StaticLogger;
import org.xipki.pkcs11.wrapper.Token;

/** A key pair in a hardware module, which logs in again if its session is lost. The JDK's own provider lacks Ed25519. */
final class ModuleKey implements SigningKey {
    /** A process loads and initialises a module only once, however many keys it opens. */
    private static final Map<String, PKCS11Module> MODULES = new HashMap<>();
    /** The tokens in which keys have been opened. Those log in again by themselves. */
    private static final Set<String> TOKENS = new HashSet<>();

    static {
        StaticLogger.setLogger(new ModuleLog());
    }

    /** How often a module has been restarted. A handle from before that may name another key after it. */
    private static final AtomicLong RESTARTS = new AtomicLong();
    /** Signatures share it. A login, which may restart the module, has it alone. */
    private static final ReadWriteLock TURNS = new ReentrantReadWriteLock();

    /** A session that is logged in, and the key pair as it was found there. */
    private record Opened(Session session, long handle, Bytes publicKey, long restarts) {
        byte[] sign(byte[] message) throws PKCS11Exception {
            return session.signSingle(new Mechanism(CKM_EDDSA), handle, message);
        }
    }

    private final ModuleUri uri;
    private final Bytes publicKey;
    /** It is forgotten once the token refuses it, since a token locks itself after a few tries. */
    private Optional<String> pin;

    private Opened opened;

    private ModuleKey(ModuleUri uri, String pin) throws IOException, PKCS11Exception {
        this.uri = uri;
        this.pin = Optional.of(pin);
        opened = findOrClose(logIn());
        publicKey = opened.publicKey;
        TOKENS.add(uri.token());
    }

    private Opened findOrClose(Session session) throws PKCS11Exception {
        try {
            return find(session);
        } catch (KeyUnusableException | PKCS11Exception e) {
            close(session);
            throw e;
        }
    }

    private Opened find(Session session) throws PKCS11Exception {
        long handle = findOne(session, CKO_PRIVATE_KEY);
        if (Boolean.TRUE.equals(
                session.getAttrValues(handle, CKA_ALWAYS_AUTHENTICATE).alwaysAuthenticate())) {
            throw new KeyUnusableException("the key " + uri.label() + " asks for the PIN at each signature"
                    + " (CKA_ALWAYS_AUTHENTICATE), which is not supported; use a key without that");
        }
        byte[] point = session.getAttrValues(findOne(session, CKO_PUBLIC_KEY), CKA_EC_POINT)
                .ecPoint();
        // Modules differ on whether the point is bare or wrapped in a DER octet string.
        if (point == null || !(point.length == 32 || (point.length == 34 && point[0] == 4 && point[1] == 32))) {
            throw new KeyUnusableException("the public key is not an Ed25519 point");
        }
        Bytes found = Bytes.of(Arrays.copyOfRange(point, point.length - 32, point.length));
        if (opened != null && !found.equals(opened.publicKey)) {
            throw new KeyUnusableException("another key now has the name " + uri.label());
        }
        return new Opened(session, handle, found, RESTARTS.get());
    }

    static ModuleKey open(ModuleUri uri, String pin) {
        TURNS.writeLock().lock();
        try {
            return new ModuleKey(uri, pin);
        } catch (IOException | PKCS11Exception | UnsatisfiedLinkError e) {
            throw new KeyUnusableException("cannot use the module " + uri.module() + ": " + e.getMessage());
        } finally {
            TURNS.writeLock().unlock();
        }
    }

    @Override
    public Bytes publicKey() {
        return publicKey;
    }

    /** A session takes one operation at a time. */
    @Override
    public synchronized byte[] sign(byte[] message) {
        return signInSession(message).orElseGet(() -> reopenAndSign(message));
    }

    private Optional<byte[]> signInSession(byte[] message) {
        TURNS.readLock().lock();
        try {
            return opened.restarts == RESTARTS.get() ? Optional.of(opened.sign(message)) : Optional.empty();
        } catch (PKCS11Exception e) {
            close(opened.session);
            opened = new Opened(opened.session, opened.handle, publicKey, -1);
            return Optional.empty();
        } finally {
            TURNS.readLock().unlock();
        }
    }

    private byte[] reopenAndSign(byte[] message) {
        TURNS.writeLock().lock();
        try {
            opened = findOrClose(logInOrRestart());
            return opened.sign(message);
        } catch (IOException | PKCS11Exception e) {
            throw new KeyUnusableException("the module could not sign: " + e.getMessage());
        } finally {
            TURNS.writeLock().unlock();
        }
    }

    /** Some modules find a token that came back only after a restart, which ends all their sessions. */
    private Session logInOrRestart() throws IOException, PKCS11Exception {
        try {
            return logIn();
        } catch (KeyUnusableException | PKCS11Exception e) {
            if (pin.isEmpty() || !MODULES.containsKey(uri.module()) || isUsedByHost(MODULES.get(uri.module()))) {
                throw e;
            }
            RESTARTS.incrementAndGet();
            MODULES.remove(uri.module()).finalize(null);
            return logIn();
        }
    }

    /** Returns whether the program has logged in to a token by itself. A restart would end those sessions. */
    private static boolean isUsedByHost(PKCS11Module module) {
        try {
            return Arrays.stream(module.getSlotList(true)).anyMatch(ModuleKey::isUsedByHost);
        } catch (PKCS11Exception e) {
            return false;
        }
    }

    private static boolean isUsedByHost(Slot slot) {
        try {
            if (TOKENS.contains(slot.getToken().getTokenInfo().getLabel().stripTrailing())) {
                return false;
            }
            Session session = slot.getToken().openSession(false);
            try {
                return session.getSessionInfo().getState() == CKS_RO_USER_FUNCTIONS;
            } finally {
                close(session);
            }
        } catch (PKCS11Exception e) {
            return false;
        }
    }

    private static void close(Session session) {
        try {
            session.closeSession();
        } catch (PKCS11Exception e) {
            // The module has lost it already.
        }
    }

    private static Token token(ModuleUri uri) throws IOException, PKCS11Exception {
        if (!MODULES.containsKey(uri.module())) {
            PKCS11Module module = PKCS11Module.getInstance(uri.module());
            try {
                module.initialize();
            } catch (PKCS11Exception e) {
                if (e.getErrorCode() != CKR_CRYPTOKI_ALREADY_INITIALIZED) {
                    throw e;
                }
            }
            MODULES.put(uri.module(), module);
        }
        var tokens = new ArrayList<Token>();
        for (Slot slot : MODULES.get(uri.module()).getSlotList(true)) {
            if (slot.getToken().getTokenInfo().getLabel().stripTrailing().equals(uri.token())) {
                tokens.add(slot.getToken());
            }
        }
        if (tokens.size() != 1) {
            throw new KeyUnusableException(
                    "the module has " + tokens.size() + " tokens named " + uri.token() + ", and not one");
        }
        return tokens.get(0);
    }

    private Session logIn() throws IOException, PKCS11Exception {
        String known = pin.orElseThrow(this::wrongPin);
        Token token = token(uri);
        // A token counts each wrong try, and locks itself after a few. Only one with a keypad needs no PIN.
        if (known.isEmpty() && !token.getTokenInfo().isProtectedAuthenticationPath()) {
            throw new KeyUnusableException("the PIN is empty, so it was not tried");
        }
        Session session = token.openSession(false);
        try {
            session.login(CKU_USER, known.isEmpty() ? null : known.toCharArray());
        } catch (PKCS11Exception e) {
            if (e.getErrorCode() != CKR_USER_ALREADY_LOGGED_IN) {
                close(session);
                if (e.getErrorCode() == CKR_PIN_INCORRECT) {
                    pin = Optional.empty();
                    throw wrongPin();
                }
                throw e;
            }
        }
        return session;
    }

    private KeyUnusableException wrongPin() {
        return new KeyUnusableException("the PIN of the token " + uri.token() + " is wrong");
    }

    private long findOne(Session session, long kind) throws PKCS11Exception {
        long[] found = session.findAllObjectsSingle(
                new AttributeVector().class_(kind).keyType(CKK_EC_EDWARDS).label(uri.label()));
        if (found.length != 1) {
            throw new KeyUnusableException(
                    "the token has " + found.length + " Ed25519 key pairs named " + uri.label() + ", and not one");
        }
        return found[0];
    }
}
