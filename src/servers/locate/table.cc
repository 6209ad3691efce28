#include "servers/locate/table.h"

#include "replica/skipped_numbers.h"

namespace wick::locate {
namespace {

std::string granted(const Capability& capability) {
  proto::Granted reply;
  reply.set_capability(capability.wire());
  return reply.SerializeAsString();
}

}  // namespace

Result<std::string> Table::apply(Transaction& transaction, std::string_view bytes) {
  const auto command = parse_record<Command>(bytes);
  if (command.format() > kFormat)
    panic("the locate table was written by a later release of Wick; upgrade this server");
  const uint64_t pass = command.pass();
  if (pass != 0 && WICK_TRY(pass_generation(transaction, pass)) != command.pass_generation()) {
    return fail(Code::bad_capability, "the login has been revoked");
  }
  switch (command.change_case()) {
    case Command::kEnlist:
      return WICK_TRY(enlist(transaction, sequence_of(pass), command.enlist(), command.skipped()))
          .SerializeAsString();
    case Command::kMove:
      return WICK_TRY(move_port(transaction, command.move())).SerializeAsString();
    case Command::kRelease:
      release(transaction, command.release());
      return "";
    case Command::kSetGeneration:
      WICK_TRY(set_generation(transaction, command.set_generation()));
      return "";
    case Command::kAddAccount:
      return WICK_TRY(add_account(transaction, keys_, command.add_account())).SerializeAsString();
    case Command::kRemoveAccount:
      return WICK_TRY(remove_account(transaction, command.remove_account(), command.spares_root()))
          .SerializeAsString();
    case Command::kRenewAccount:
      return WICK_TRY(renew_account(transaction, keys_, command.renew_account())).SerializeAsString();
    case Command::kAdoptRoot:
      WICK_TRY(adopt_root(transaction, command.adopt_root()));
      return "";
    case Command::kRootRevoked:
      note_root_revoked(transaction, command.root_revoked());
      return "";
    case Command::kRedeem:
      return granted(redeem(transaction, keys_, command));
    case Command::kAdmit:
      return granted(WICK_TRY(admit(transaction, keys_, sequence_of(pass), command.admit())));
    case Command::kDisband:
      remove_some_members(transaction);
      return "";
    case Command::kRevokePass: {
      const uint64_t generation = next_generation(command.pass_generation(), command.skipped());
      set_pass_generation(transaction, pass, generation);
      return granted(keys_.make(pass, generation, command.revoke_pass(), GrantId::none));
    }
    case Command::kDestroyPass:
      set_pass_generation(transaction, pass, std::nullopt);
      return "";
    default:
      return change_roster(transaction, command);
  }
}

Result<std::string> Table::change_roster(Transaction& transaction, const Command& command) {
  std::string reply;
  if (command.has_add_server()) {
    reply = WICK_TRY(add_server(transaction, command.add_server())).SerializeAsString();
  } else if (command.has_set_server_state()) {
    reply = WICK_TRY(set_server_state(transaction, command.set_server_state())).SerializeAsString();
  } else if (command.has_begin_groups()) {
    begin_groups(transaction, command.begin_groups());
  } else if (command.has_open_groups()) {
    mark_groups_open(transaction, command.open_groups());
  } else {
    WICK_CHECK(command.has_record_addresses());
    record_addresses(transaction, command.record_addresses());
  }
  on_roster_(roster_in_force(transaction, keys_));
  return reply;
}

}  // namespace wick::locate
