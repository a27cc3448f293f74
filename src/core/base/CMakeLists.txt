layercast_part(base USES fmt::fmt Threads::Threads)
target_link_libraries(layercast_base PRIVATE Asio)
