file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(layercast ${sources})
target_link_libraries(layercast PRIVATE
  layercast::control layercast::live layercast::sweep layercast::video layercast::web CLI11::CLI11)
