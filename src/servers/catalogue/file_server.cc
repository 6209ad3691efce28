#include "servers/catalogue/file_server.h"

#include "client/locate/locator.h"
#include "protocol/record.h"
#include "protocol/safety_times.h"
#include "servers/catalogue/audit.h"
#include "servers/catalogue/catalogue_services.h"
#include "servers/catalogue/copy_check.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/file_census.h"
#include "servers/catalogue/giving_way.h"
#include "servers/catalogue/permit_primer.h"
#include "servers/catalogue/placer.h"
#include "servers/catalogue/recount.h"
#include "servers/catalogue/third_copies.h"
#include "servers/common/growth.h"
#include "servers/common/pass_check.h"
#include "servers/storage/compactor.h"
#include "servers/storage/disk_bays.h"
#include "servers/storage/drainer.h"
#include "servers/storage/records.schema.h"
#include "servers/storage/scrubber_service.h"
#include "servers/storage/storage_services.h"
#include "servers/storage/upload_handover.h"

namespace wick {
namespace {

constexpr Duration kFirstCheckWait = 300ms;

struct GroupCatalogue {
  GroupCatalogue(ServerContext& context, Group& group, files::UsageSurvey& survey)
      : group(group),
        table(context.keys, group.id()),
        debts(context, group),
        reclaimer(context, group),
        placer(context, group, survey),
        carrier(context, group, survey),
        salvage(context, group, reclaimer),
        objects(context, group, reclaimer, carrier, salvage, table.loose_files),
        ledger(context, group, table.dropped(), debts, salvage, survey),
        census(context, group, reclaimer) {
    group.add_machine(MachineId::catalogue, table, schema_of<proto::CatalogueCommand>);
    group.add_service(objects);
    group.add_service(ledger);
    group.add_service(census);
    group.while_leading([this] { debts.run(); });
    group.while_leading([this] { reclaimer.run(); });
    group.while_leading([this] { placer.run(); });
    group.while_leading([this] { carrier.run(); });
    group.while_leading([&] { files::make_third_copies(context, group, survey); });
    group.while_leading([this] { salvage.run(); });
  }

  Group& group;
  files::FileTable table;
  files::Debts debts;
  files::Reclaimer reclaimer;
  files::Placer placer;
  files::Carrier carrier;
  files::Salvage salvage;
  files::FileObjects objects;
  files::Ledger ledger;
  files::FileCensus census;
};

proto::FileReference message_for(uint64_t file, Reference reference) {
  proto::FileReference message;
  message.set_file(file);
  message.set_group(reference.group);
  message.set_number(reference.number);
  return message;
}

class HostedFiles : public FileServer, private Catalogue {
 public:
  HostedFiles(ServerContext& context, DiskSource disks)
      : context_(context), bays_(context, shelves_, std::move(disks), [this] { on_disk_lost(); }) {
    for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
      groups_.push_back(std::make_unique<GroupCatalogue>(context, context.replicas.group(group), survey_));
    }
    context.own_port.add(storage_);
    context.own_port.add(copies_);
    context.own_port.add(handover_);
    context.own_port.add(scrubber_);
    threads_.spawn([this] { files::drain_retiring_disks(holdings_, repairer_); });
  }

  Catalogue& catalogue() override { return *this; }
  LooseFiles& loose_files(GroupId group) override {
    return groups_.at(group - kFirstNameGroup)->table.loose_files;
  }

  ShortFiles files_short_of_copies() override {
    const Instant deadline = loop_.now() + kFirstCheckWait;
    while (!checked() && loop_.now() < deadline) loop_.sleep_for(10ms);
    ShortFiles found{.count = lacking(), .is_checking = !checked()};
    for (const auto& catalogue : groups_) {
      const auto totals = catalogue->group.query(
          [](View& view) -> Result<proto::HolderTotals> { return files::holder_totals(view); });
      // Reading fails in the groups that this server does not lead, which others count.
      if (!totals) continue;
      found.groups.push_back(catalogue->group.id());
      for (const proto::HolderTotal& total : totals->totals()) {
        size_t reliable = 0;
        for (const ServerId server : files::places_of(total)) {
          if (files::is_unreliable(context_, server)) continue;
          found.relied_on.insert(server);
          ++reliable;
        }
        if (reliable < files::kMostCopies)
          (reliable < files::kCopies ? found.count : found.with_two) += total.files();
      }
    }
    count_short_uploads(found);
    found.count += handover_.short_of_copies();
    found.relied_on.merge(handover_.relied_on());
    return found;
  }

  Result<std::vector<proto::DiskState>> disks() override { return bays_.states(); }

  Result<uint64_t> files_placed_on(ServerId server, Instant deadline) override {
    const proto::Departures departures = files::departures_in(*context_.session.locator().known());
    uint64_t count = 0;
    WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
      const auto totals = WICK_TRY(
          ledger_.totals(context_.keys.server_pass(), departures, context_.to_group(group, deadline)));
      for (const proto::HolderTotal& total : totals.totals()) {
        if (std::ranges::count(files::places_of(total), server) > 0) count += total.files();
      }
      return {};
    }));
    return count;
  }

  uint64_t open_uploads() override { return std::max(holdings_.open_uploads(), handover_.left()); }

 private:
  // To everybody else, a server that has lost a disk is one that has started again. So the groups refuse its
  // earlier receipts, and writers check what it still has of their uploads.
  void on_disk_lost() {
    holdings_.begin_new_run();
    audit_.hurry();
    const auto map = context_.session.locator().known();
    const proto::ServerRecord* self = find_server(*map, context_.self);
    if (self == nullptr) return;
    proto::ClusterMap news;
    (*news.add_servers() = *self).set_address_version(self->address_version() + 1);
    context_.session.locator().learn(news);
  }

  // A server that has started again may be on a blank disk, until the writer has checked it.
  void count_short_uploads(ShortFiles& found) {
    const auto map = context_.session.locator().known();
    holdings_.visit_holders([&](const files::Holdings::Holders& holders) {
      bool is_short = false;
      for (const auto& [server, start] : holders) {
        const proto::ServerRecord* record = find_server(*map, server);
        if (record == nullptr) continue;
        if (record->address_version() > start || files::is_unreliable(context_, server)) {
          is_short = true;
        } else {
          found.relied_on.insert(server);
        }
      }
      found.count += is_short ? 1 : 0;
    });
  }

  // Nobody can tell what a disk holds that does not answer.
  bool checked() const {
    return audit_.has_checked() && repairer_.has_checked() &&
           std::ranges::none_of(shelves_.all(), &files::Shelf::is_suspect);
  }
  uint64_t lacking() const { return audit_.missing() + repairer_.unmended(); }
  const files::FileTable& table_of(GroupId group) const { return groups_.at(group - kFirstNameGroup)->table; }

  static Result<GroupId> home_of(uint64_t file) {
    if (kind_of(file) != ObjectKind::file || group_of(file) < kFirstNameGroup ||
        group_of(file) >= kMostGroups) {
      return fail(Code::bad_capability, "the capability is not for a file");
    }
    return group_of(file);
  }

  Result<std::string> admit(GroupId group, const Capability& file_pass, const Upload& upload) override {
    WICK_TRY(check_pass(context_, file_pass, ObjectKind::file_pass, kWrite));
    WICK_TRY(await_fences(group));
    proto::UploadProof proof;
    if (!proof.ParseFromString(upload.proof)) return fail(Code::invalid, "the upload's proof is malformed");
    return WICK_TRY(groups_.at(group - kFirstNameGroup)->carrier.admit(proof, upload.bulk))
        .SerializeAsString();
  }

  Result<void> await_fences(GroupId group) override {
    return groups_.at(group - kFirstNameGroup)->salvage.await_common_keys();
  }

  void announce(const Capability& file, std::string_view content) override {
    primer_.announce(file, content);
  }

  Result<File> create(Transaction& transaction, GroupId group, std::string_view admitted,
                      Reference reference) override {
    const auto proof = parse_record<proto::UploadProof>(admitted);
    return table_of(group).create(transaction, proof, reference);
  }

  Result<File> add_reference(Transaction& transaction, const Capability& file, Reference reference) override {
    return table_of(WICK_TRY(home_of(file.object))).add_reference(transaction, file, reference);
  }

  void drop_reference(Transaction& transaction, uint64_t file, Reference reference) override {
    files::FileTable::drop_reference(transaction, file, reference);
  }

  Result<uint64_t> generation(View& view, uint64_t file) override {
    view.observe({file});
    return WICK_TRY(files::read_record(view, file)).generation();
  }

  Result<FileAudit> audit(View& view, uint64_t file, Reference reference) override {
    const proto::FileRecord record = WICK_TRY(files::read_record(view, file));
    return FileAudit{record.generation(), record.size(),
                     record.bare() || files::has_reference(view, file, record, reference) ||
                         files::is_doubted(view, file)};
  }

  Result<CopiesLeft> check_copies(uint64_t file) override { return files::check_copies(context_, file); }

  void revoke(Transaction& transaction, uint64_t file, uint64_t skipped, bool by_name) override {
    std::ignore = files::FileTable::raise_generation(transaction, file, skipped, by_name);
  }

  Result<File> claim(const Capability& file, Instant deadline) override {
    proto::FileReference request;
    request.set_capability(file.wire());
    const Via home = context_.to_group(WICK_TRY(home_of(file.object)), deadline);
    return files::file_from(WICK_TRY(ledger_.claim(context_.keys.server_pass(), request, home)));
  }

  Result<void> owe_reference(Transaction& transaction, GroupId group, uint64_t file, Reference reference,
                             uint64_t planned_at) override {
    return groups_.at(group - kFirstNameGroup)->debts.incur(transaction, file, reference.number, planned_at);
  }

  Result<void> collect_references() override {
    WICK_TRY(files::collect_debts(context_, std::nullopt));
    return {};
  }

  Result<void> drop_reference(uint64_t file, Reference reference, Instant deadline) override {
    const Via home = context_.to_group(WICK_TRY(home_of(file)), deadline);
    WICK_TRY(ledger_.drop_reference(context_.keys.server_pass(), message_for(file, reference), home));
    return {};
  }

  ServerContext& context_;
  Loop& loop_ = context_.loop();

  proto::LedgerStub ledger_{context_.kernel()};
  files::UsageSurvey survey_{context_};
  std::vector<std::unique_ptr<GroupCatalogue>> groups_;

  files::Shelves shelves_{loop_};
  files::Holdings holdings_{loop_, shelves_, context_.keys, context_.self};
  files::Restorer restorer_{context_, holdings_};
  files::Repairer repairer_{loop_, holdings_, restorer_};
  files::Audit audit_{context_, holdings_, restorer_, repairer_};
  files::Compactor compactor_{loop_, holdings_, [this] { return checked() && lacking() == 0; }};
  files::GivingWay giving_way_{context_, holdings_, audit_, compactor_};
  files::Storage storage_{context_, holdings_, repairer_};
  files::Copies copies_{context_, holdings_, restorer_, repairer_, survey_};
  files::Scrubber scrubber_{context_, holdings_, repairer_};
  files::UploadHandover handover_{context_, holdings_};
  files::PermitPrimer primer_{context_.session, context_.keys.server_pass()};
  files::DiskBays bays_;
  Threads threads_{loop_};
};

}  // namespace

Result<std::unique_ptr<FileServer>> host_files(ServerContext& context, DiskSource disks) {
  return std::make_unique<HostedFiles>(context, std::move(disks));
}

}  // namespace wick
