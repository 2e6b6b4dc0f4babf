"""The rules on money and on recovery keys in docs/ledger.md, as a serial replay that was written from that page alone.

It takes the log's word for what else moves no money, and for the amounts of stake. No sum here comes near an overflow or a quota.
"""

from collections import ChainMap, Counter, namedtuple

from .formats import RECOVERY, REFUSALS
from .schedule import BALANCE, CLIENTS

Account = namedtuple("Account", "balance owner currency held postings debits credits closed", defaults=[0] * 5)
Hold = namedtuple("Hold", "id transfer counter expires")
# The lab's genesis: after the workload's accounts come the founders' treasuries, a fund, and the rude clients' accounts.
TREASURY, FUND, RUDE_BALANCE, RUDE_CLIENTS = 1 << 48, 1 << 62, 1 << 40, 2000
# It stands for the stake currency, whatever its code.
STAKE = None
DONE = ("Done",)
# A member's two keys, and the lab's delay before one replaces the other.
OPERATOR_KEY, RECOVERY_KEY, RECOVERY_US = 0, 1, 1_000_000
KeyChange = namedtuple("KeyChange", "key due upheld")


class Refusal(Exception):
    """The outcome is a refusal for this reason, or for any of these where the rules allow several."""


def refuse_if(condition, *reasons):
    if condition:
        raise Refusal(*map(REFUSALS.index, reasons))


class Ledger:
    def __init__(self, schedule):
        self.workload, self.founders = schedule.accounts, len(schedule.stakes)
        self.founding = self.workload + self.founders + 1 + (2 * RUDE_CLIENTS if schedule.rude else 0)
        self.accounts, self.opened = ChainMap(), self.founding
        self.members, self.issuers, self.frozen, self.supply = {}, {}, {}, Counter()
        self.holds, self.ended = {}, {}
        self.payments, self.returnable = {}, {}
        self.recovery_keys, self.key_changes, self.unbonding = {}, {}, 0

    def account(self, number):
        refuse_if(number >= self.opened, "unknown_account")
        if number in self.accounts:
            return self.accounts[number]
        if (nth := number - self.workload) < 0:
            return Account(BALANCE, number % CLIENTS, STAKE)
        if nth <= self.founders:
            return Account(FUND if nth == self.founders else TREASURY, CLIENTS + nth, STAKE)
        return Account(RUDE_BALANCE, CLIENTS + self.founders + 1 + (nth - self.founders - 1) % RUDE_CLIENTS, STAKE)

    def member_of(self, client):
        return self.members.get(client, (client if client < CLIENTS else client - CLIENTS) % self.founders)

    def member_freeze(self, client):
        return self.frozen.get(self.member_of(client), (False, False))

    def post(self, *changes):
        """One movement, given as (account, change of balance, change of what is held). It is one posting for each account."""
        for number, balance, held in changes:
            old = self.account(number)
            self.accounts[number] = old._replace(balance=old.balance + balance, held=old.held + held)
        for number in {change[0] for change in changes}:
            self.accounts[number] = self.accounts[number]._replace(postings=self.accounts[number].postings + 1)

    def may_debit(self, account):
        refuse_if(account.closed, "account_closed")
        refuse_if(account.debits or self.member_freeze(account.owner)[0], "debits_frozen")

    def may_credit(self, account):
        refuse_if(account.closed, "account_closed")
        refuse_if(account.credits or self.member_freeze(account.owner)[1], "credits_frozen")

    def may_pay(self, client, transfer):
        payer = self.account(transfer.payer)
        refuse_if(payer.owner != client, "not_owner")
        payee = self.account(transfer.payee)
        refuse_if(payer.currency != payee.currency, "currency_mismatch")
        self.may_debit(payer)
        self.may_credit(payee)
        refuse_if(payer.balance < transfer.amount, "insufficient_funds")

    def pay(self, client, transfer):
        self.may_pay(client, transfer)
        self.post((transfer.payer, -transfer.amount, 0), (transfer.payee, transfer.amount, 0))

    def end_hold(self, hold, how, credited):
        transfer = hold.transfer
        self.post((transfer.payer, 0, -transfer.amount), (transfer.payee, 0, 0), (credited, transfer.amount, 0))
        self.ended[hold.id] = how
        del self.holds[hold.id]

    def execute(self, entry, request, deadline):
        """Performs a request, and returns the outcomes that it may have. The entry's own gives new things their numbers."""
        said, rule = entry.content.outcome, getattr(self, "on_" + request.operation.kind, None)
        self.accounts = self.accounts.new_child()
        try:
            refuse_if(deadline is not None and entry.time >= deadline, "late")
            return [rule and rule(request.number, request.operation, entry) or (said.kind, *said)]
        except Refusal as refusal:
            self.accounts.maps[0].clear()
            return [("Refused", reason) for reason in refusal.args]
        finally:
            changed, self.accounts = self.accounts.maps[0], self.accounts.parents
            self.accounts.update(changed)

    def on_Void(self, *_):
        return DONE

    def on_Transfers(self, client, batch, entry):
        refused = []
        for nth, transfer in enumerate(batch.transfers):
            try:
                self.pay(client, transfer)
            except Refusal as refusal:
                if len(batch.transfers) == 1:
                    raise
                if batch.all_or_nothing:
                    self.accounts.maps[0].clear()
                    return "BatchRefused", nth, refusal.args[0]
                refused.append((nth, refusal.args[0]))
        for nth in set(range(len(batch.transfers))) - dict(refused).keys():
            self.payments[entry.position, nth] = batch.transfers[nth]
        return ("PartlyRefused", refused) if refused else DONE

    def on_ProvePayment(self, client, operation, entry):
        """Only the lab proves payments, and its proofs are true. bench/outsider tries false ones."""
        key = int.from_bytes(operation.entry[:8], "little"), operation.nth
        refuse_if(key not in self.payments, "unknown_payment")
        refuse_if(self.account(self.payments[key].payee).owner != client, "not_payee")
        if entry.content.outcome.kind == "Pinned":
            return ("Pinned",)
        self.returnable.setdefault((self.member_of(client), key), self.payments[key].amount)
        return DONE

    def on_Return(self, client, operation, entry):
        back, key = operation.transfer, (operation.position, operation.nth)
        note = self.member_of(client), key
        refuse_if(note not in self.returnable, "unknown_payment")
        paid = self.payments[key]
        refuse_if((paid.payer, paid.payee) != (back.payee, back.payer), "unknown_payment")
        refuse_if(self.account(back.payer).owner != client, "not_payee")
        refuse_if(back.amount > self.returnable[note], "return_too_large")
        self.pay(client, back)
        self.returnable[note] -= back.amount
        self.payments[entry.position, 0] = back
        return DONE

    def on_OpenAccount(self, client, operation, entry):
        # Only a joining member's treasury is opened in a currency that no motion has registered.
        currency = operation.currency if operation.currency in self.issuers else STAKE
        self.accounts[self.opened] = Account(0, client, currency)
        self.opened += 1
        return "Created", self.opened - 1

    def on_CloseAccount(self, client, operation, _):
        account = self.account(operation.account)
        refuse_if(account.owner != client, "not_owner")
        refuse_if(account.closed, "account_closed")
        refuse_if(account.balance or account.held, "not_empty")
        self.accounts[operation.account] = account._replace(closed=1)
        return DONE

    def on_Issue(self, client, operation, _):
        account = self.account(operation.account)
        refuse_if(self.issuers.get(account.currency) != client, "not_issuer")
        refuse_if(self.member_freeze(client)[0], "debits_frozen")
        self.may_credit(account)
        self.post((operation.account, operation.amount, 0))
        self.supply[account.currency] += operation.amount
        return DONE

    def on_Redeem(self, client, operation, _):
        account = self.account(operation.account)
        refuse_if(account.owner != client, "not_owner")
        refuse_if(self.issuers.get(account.currency) is None, "no_issuer")
        self.may_debit(account)
        refuse_if(account.balance < operation.amount, "insufficient_funds")
        self.post((operation.account, -operation.amount, 0))
        self.supply[account.currency] -= operation.amount
        return DONE

    def on_Hold(self, client, operation, entry):
        transfer, counter, said = operation.transfer, operation.counter, entry.content.outcome
        self.may_pay(client, transfer)
        if counter:
            payer, payee = self.account(counter.payer), self.account(counter.payee)
            reasons = ["not_owner"] * (payer.owner != self.account(transfer.payee).owner)
            reasons += ["currency_mismatch"] * (payer.currency != payee.currency)
            refuse_if(reasons, *reasons)
        if said.kind != "Held" or said.hold in self.holds or said.hold in self.ended:
            return "Held", "under a new number"
        self.post((transfer.payer, -transfer.amount, transfer.amount), (transfer.payee, 0, 0))
        self.holds[said.hold] = Hold(said.hold, transfer, counter, entry.time + 1_000_000 * operation.seconds)
        return "Held", said.hold, self.holds[said.hold].expires

    def open_hold(self, client, number, entry):
        refuse_if(self.ended.get(number) == "expired", "hold_expired", "hold_resolved")
        refuse_if(number in self.ended, "hold_resolved")
        refuse_if(number not in self.holds, "unknown_hold")
        hold = self.holds[number]
        refuse_if(self.account(hold.transfer.payee).owner != client, "not_payee")
        refuse_if(entry.time >= hold.expires, "hold_expired")
        return hold

    def on_Accept(self, client, operation, entry):
        hold = self.open_hold(client, operation.hold, entry)
        terms = hold.counter and (hold.transfer.payee, hold.transfer.amount, hold.counter)
        refuse_if(operation.exchange != terms, "terms_differ")
        refuse_if(self.account(hold.transfer.payee).closed, "account_closed")
        self.end_hold(hold, "accepted", hold.transfer.payee)
        try:
            if hold.counter:
                self.pay(client, hold.counter)
        except Refusal:
            self.holds[hold.id] = hold
            del self.ended[hold.id]
            raise
        for nth, leg in enumerate(filter(None, [hold.transfer, hold.counter])):
            self.payments[entry.position, nth] = leg
        return "Resolved", hold

    def on_Reject(self, client, operation, entry):
        hold = self.open_hold(client, operation.hold, entry)
        self.end_hold(hold, "rejected", hold.transfer.payer)
        return "Resolved", hold

    def on_FreezeAccount(self, member, operation, _):
        account = self.account(operation.account)
        refuse_if(self.member_of(account.owner) != member, "not_owner")
        self.accounts[operation.account] = account._replace(**operation.freeze._asdict())
        return DONE

    def on_RegisterClient(self, member, _, entry):
        if entry.content.outcome.kind == "Created":
            self.members[entry.content.outcome.number] = member

    def on_SetStake(self, _, operation, entry):
        if entry.content.outcome.kind == "Moved":
            self.post((operation.account, -entry.content.outcome.amount, 0))

    def replace_key(self, member, role, key, entry):
        refuse_if(key == entry.content.request[:32], "key_in_use")
        changes = self.key_changes.setdefault(member, {})
        if member in self.recovery_keys:
            if role not in changes or changes[role].key != key:
                changes[role] = KeyChange(key, entry.time + RECOVERY_US, False)
                return "Scheduled", changes[role].due
            refuse_if(entry.time < changes[role].due, "not_due")
            refuse_if(len(changes) == 2 and not changes[role].upheld, "disputed")
        changes.clear()
        if role == RECOVERY_KEY:
            self.recovery_keys[member] = key
        return DONE

    def on_SetRecoveryKey(self, member, operation, entry):
        return self.replace_key(member, RECOVERY_KEY, operation.key, entry)

    def on_RecoverOperatorKey(self, member, operation, entry):
        if self.recovery_keys.get(member) != entry.content.request[:32]:
            return "no entry", "since it is not signed with the recovery key"
        return self.replace_key(member, OPERATOR_KEY, operation.key, entry)

    def on_CancelKeyChange(self, member, _, entry):
        role = OPERATOR_KEY if entry.content.request[32] == RECOVERY else RECOVERY_KEY
        refuse_if(self.key_changes.get(member, {}).pop(role, None) is None, "no_key_change")
        return DONE

    def on_Approve(self, _, operation, entry):
        motion = operation.motion
        if entry.content.outcome.kind == "Done" and motion.kind == "UpholdKeyChange":
            changes = self.key_changes.get(motion.member, {})
            refuse_if(motion.replaces not in changes or changes[motion.replaces].key != motion.key, "no_key_change")
            changes.update({role: change._replace(upheld=role == motion.replaces) for role, change in changes.items()})
        if entry.content.outcome.kind == "Done" and motion.kind == "SetRules" and motion.unbonding is not None:
            refuse_if(motion.unbonding < self.unbonding, "invalid_rules")
            self.unbonding = motion.unbonding
        if entry.content.outcome.kind == "Done" and motion.kind == "SetCurrency":
            self.issuers[motion.currency] = motion.issuer
        if entry.content.outcome.kind == "Done" and motion.kind == "FreezeMember":
            self.frozen[motion.member] = motion.freeze
