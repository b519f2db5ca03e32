// A plugin that does nothing, so all of its time is ADIOS2's own.
#include <adios2/plugin/PluginEngineInterface.h>

struct Idle final : adios2::plugin::PluginEngineInterface {
    using PluginEngineInterface::PluginEngineInterface;
    adios2::StepStatus BeginStep(adios2::StepMode, float) override { return adios2::StepStatus::OK; }
    size_t CurrentStep() const override { return 0; }
    void PerformPuts() override {}
    void EndStep() override {}
    void DoClose(int) override {}
    void DoPutDeferred(adios2::Variable<double>, const double *) override {}
};

extern "C" adios2::plugin::PluginEngineInterface *EngineCreate(adios2::IO io, const std::string &name,
                                                               const adios2::Mode mode) {
    return new Idle(io, name, mode);
}

extern "C" void EngineDestroy(adios2::plugin::PluginEngineInterface *engine) { delete engine; }
