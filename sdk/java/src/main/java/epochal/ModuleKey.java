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
import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKU_USER;

import epochal.codec.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.xipki.pkcs11.wrapper.AttributeVector;
import org.xipki.pkcs11.wrapper.Mechanism;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.Session;
import org.xipki.pkcs11.wrapper.Slot;
import org.xipki.pkcs11.wrapper.StaticLogger;
import org.xipki.pkcs11.wrapper.Token;

/** A key pair in a hardware module, with a session that is logged in to it. The JDK's own provider lacks Ed25519. */
final class ModuleKey implements SigningKey {
    /** A process loads and initialises a module only once, however many keys it opens. */
    private static final Map<String, PKCS11Module> MODULES = new HashMap<>();

    static {
        StaticLogger.setLogger(new ModuleLog());
    }

    private final Session session;
    private final long handle;
    private final Bytes publicKey;

    private ModuleKey(Session session, ModuleUri uri) throws PKCS11Exception {
        this.session = session;
        handle = findOne(uri, CKO_PRIVATE_KEY);
        if (Boolean.TRUE.equals(
                session.getAttrValues(handle, CKA_ALWAYS_AUTHENTICATE).alwaysAuthenticate())) {
            throw new KeyUnusableException("the key " + uri.label() + " asks for the PIN at each signature"
                    + " (CKA_ALWAYS_AUTHENTICATE), which is not supported; use a key without that");
        }
        byte[] point = session.getAttrValues(findOne(uri, CKO_PUBLIC_KEY), CKA_EC_POINT)
                .ecPoint();
        // Modules differ on whether the point is bare or wrapped in a DER octet string.
        if (point == null || !(point.length == 32 || (point.length == 34 && point[0] == 4 && point[1] == 32))) {
            throw new KeyUnusableException("the public key is not an Ed25519 point");
        }
        publicKey = Bytes.of(Arrays.copyOfRange(point, point.length - 32, point.length));
    }

    static synchronized ModuleKey open(ModuleUri uri, String pin) {
        try {
            Session session = token(uri).openSession(false);
            try {
                logIn(session, uri, pin);
                return new ModuleKey(session, uri);
            } catch (KeyUnusableException | PKCS11Exception e) {
                session.closeSession();
                throw e;
            }
        } catch (IOException | PKCS11Exception | UnsatisfiedLinkError e) {
            throw new KeyUnusableException("cannot use the module " + uri.module() + ": " + e.getMessage());
        }
    }

    @Override
    public Bytes publicKey() {
        return publicKey;
    }

    /** A session takes one operation at a time. */
    @Override
    public synchronized byte[] sign(byte[] message) {
        try {
            return session.signSingle(new Mechanism(CKM_EDDSA), handle, message);
        } catch (PKCS11Exception e) {
            throw new KeyUnusableException("the module could not sign: " + e.getMessage());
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

    private static void logIn(Session session, ModuleUri uri, String pin) throws PKCS11Exception {
        // A token counts each wrong try, and locks itself after a few. Only one with a keypad needs no PIN.
        if (pin.isEmpty() && !session.getToken().getTokenInfo().isProtectedAuthenticationPath()) {
            throw new KeyUnusableException("the PIN is empty, so it was not tried");
        }
        try {
            session.login(CKU_USER, pin.isEmpty() ? null : pin.toCharArray());
        } catch (PKCS11Exception e) {
            if (e.getErrorCode() == CKR_PIN_INCORRECT) {
                throw new KeyUnusableException("the PIN of the token " + uri.token() + " is wrong");
            } else if (e.getErrorCode() != CKR_USER_ALREADY_LOGGED_IN) {
                throw e;
            }
        }
    }

    private long findOne(ModuleUri uri, long kind) throws PKCS11Exception {
        long[] found = session.findAllObjectsSingle(
                new AttributeVector().class_(kind).keyType(CKK_EC_EDWARDS).label(uri.label()));
        if (found.length != 1) {
            throw new KeyUnusableException(
                    "the token has " + found.length + " Ed25519 key pairs named " + uri.label() + ", and not one");
        }
        return found[0];
    }
}
