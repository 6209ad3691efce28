// One name group's catalogue as others see it, on the group's port: users make, open and destroy files, and
// servers keep references and holdings in step with it.
#pragma once

#include "protocol/file.wick.h"
#include "servers/catalogue/carrier.h"
#include "servers/catalogue/debts.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/reclaimer.h"
#include "servers/catalogue/salvage.h"
#include "servers/common/context.h"
#include "servers/storage/records.wick.h"

namespace wick::files {

class FileObjects : public proto::FileCatalogueService {
 public:
  FileObjects(ServerContext& context, Group& group, Reclaimer& reclaimer, Carrier& carrier, Salvage& salvage,
              const LooseFiles& loose_files);

  bool owns(uint64_t object) const override { return kind_of(object) == ObjectKind::file; }

 private:
  Result<uint64_t> generation(uint64_t object) override;
  Result<void> verify(Call& call) override;
  Result<proto::Info> info(Call& call) override;
  Result<proto::Granted> revoke(Call& call) override;
  Result<proto::Nothing> destroy(Call& call) override;

  Result<proto::FileDescription> create(Call& call, const proto::UploadProof& proof) override;
  Result<proto::FileDescription> open(Call& call, const proto::Nothing& request) override;
  Result<proto::KeptFile> keep(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> hold(Call& call, const proto::HoldRequest& request) override;

  Result<proto::FileRecord> record_of(uint64_t file);

  ServerContext& context_;
  Group& group_;
  Reclaimer& reclaimer_;
  Carrier& carrier_;
  Salvage& salvage_;
  const LooseFiles& loose_files_;
};

class Ledger : public proto::LedgerService {
 public:
  Ledger(ServerContext& context, Group& group, const DroppedCopies& dropped, Debts& debts, Salvage& salvage,
         UsageSurvey& survey)
      : LedgerService(context.keys.mint()),
        context_(context),
        group_(group),
        dropped_(dropped),
        debts_(debts),
        salvage_(salvage),
        survey_(survey) {}

 private:
  Result<void> verify(Call& call) override { return context_.keys.require_server(call.capability); }
  Result<proto::FileDescription> claim(Call& call, const proto::FileReference& request) override;
  Result<proto::Nothing> pay(Call& call, const proto::Debts& request) override;
  Result<proto::Collected> collect(Call& call, const proto::Collection& request) override;
  Result<proto::Nothing> tell_of_loss(Call& call, const proto::Collected& request) override;
  Result<proto::Nothing> start_run(Call& call, const proto::NewRun& request) override;
  Result<proto::Nothing> drop_reference(Call& call, const proto::FileReference& request) override;
  Result<proto::Nothing> raise_horizon(Call& call, const proto::Horizon& request) override;
  Result<proto::CopiesPage> list_copies(Call& call, const proto::CopiesRequest& request) override;
  Result<proto::CopiesPage> find_copies(Call& call, const proto::CopiesRequest& request) override;
  Result<proto::DroppedPage> list_dropped(Call& call, const proto::DroppedRequest& request) override;
  Result<proto::FileRecord> describe(Call& call, const proto::FileReference& request) override;
  Result<proto::HolderTotals> totals(Call& call, const proto::Departures& request) override;
  Result<proto::Surplus> relieve(Call& call, const proto::Surplus& request) override;
  Result<proto::Surplus> drop_surplus(Call& call, const proto::Surplus& request) override;

  ServerContext& context_;
  Group& group_;
  const DroppedCopies& dropped_;
  Debts& debts_;
  Salvage& salvage_;
  UsageSurvey& survey_;
};

}  // namespace wick::files
