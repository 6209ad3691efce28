// Giving a show to a user, and taking it back, for one call of a lead.
//
// The register has a membership's record from before its link is made until after that has been removed. So a
// call that is cut short leaves nothing that the next cannot find, and every step may be repeated.
#pragma once

#include "protocol/show.pb.h"
#include "servers/directory/coordinator.h"
#include "wick/names.h"

namespace wick::directory {

class Members {
 public:
  // The call's capability is for the top of the show with this name.
  Members(NameGroup& names, Coordinator& coordinator, const Call& call, std::string show)
      : names_(names), coordinator_(coordinator), call_(call), show_(std::move(show)) {}

  Result<proto::ShowMembers> list();
  Result<void> admit(const proto::ShowMember& wanted);
  Result<void> dismiss(const std::string& user);

 private:
  template <typename Operation, typename Request>
  auto ask_register(Operation operation, const Request& request);
  Result<proto::FoundMember> find(const std::string& user);
  Result<void> record(const proto::FoundMember& found, const proto::Membership* next);
  Result<void> require_way(const proto::FoundMember& found, const std::vector<std::string>& path);
  Result<void> enrol(const proto::FoundMember& found, const proto::ShowMember& wanted, stored::Entry link);
  Result<void> end(const proto::FoundMember& found);

  // The servers' own way into that directory.
  Result<Client> client_at(uint64_t directory);
  // The link that a member is given, but for its grant.
  Result<stored::Entry> link_for(const proto::ShowMember& wanted);
  // Makes the folders that lead to the link, and gives the last.
  Result<uint64_t> make_folders(uint64_t root, const std::vector<std::string>& path);
  Result<void> require_no_plain_share(const proto::Membership& membership, const stored::Entry& link);
  Result<void> put_link(const proto::Membership& membership, stored::Entry link);
  Result<void> remove_link(const proto::Membership& membership);
  void remove_empty_folders(uint64_t root, const proto::ShowMember& member);
  // From a user's root to the link.
  std::vector<std::string> path_of(const proto::ShowMember& member) const;

  NameGroup& names_;
  Coordinator& coordinator_;
  const Call& call_;
  std::string show_;
};

}  // namespace wick::directory
